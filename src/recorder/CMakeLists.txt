add_subdirectory(library)

# The agent's side. It brings the recorder along, for simulations and tests.
laggard_component(recorder laggard_format laggard_static)
