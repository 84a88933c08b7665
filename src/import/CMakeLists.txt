laggard_component(import laggard_query Boost::headers)
