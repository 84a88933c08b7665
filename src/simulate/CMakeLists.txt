laggard_component(simulate laggard_query laggard_recorder laggard_import Boost::boost)

# A fused multiply-add rounds differently, and patterns must be the same on every machine.
target_compile_options(laggard_simulate PRIVATE -ffp-contract=off)
