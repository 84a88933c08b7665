laggard_component(import laggard_model Boost::headers)
