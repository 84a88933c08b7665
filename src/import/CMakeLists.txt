find_library(LIBCSV csv REQUIRED)
laggard_component(import laggard_model Boost::boost ${LIBCSV})
