laggard_component(simulate laggard_query laggard_recorder laggard_import Boost::boost)
