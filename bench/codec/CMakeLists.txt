add_executable(codec_bench codec_bench.cc peers.cc)
target_link_libraries(codec_bench PRIVATE laggard_simulate laggard_support CLI11::CLI11 PkgConfig::zstd zfp)
