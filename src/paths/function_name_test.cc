#include "paths/function_name.h"

#include <gtest/gtest.h>

namespace laggard::paths {
namespace {

TEST(FunctionName, KeepsTheFunctionAndItsClass) {
  EXPECT_EQ(function_name("_ZN5ocean5model7Tracers6advectEii"), "Tracers::advect");
  EXPECT_EQ(function_name("_ZN12_GLOBAL__N_16advectEv"), "advect");
  EXPECT_EQ(function_name("_ZNKR5ocean4Grid4sizeEv"), "Grid::size");
  EXPECT_EQ(function_name("_ZN5ocean4GridD2Ev"), "Grid::~Grid");
}

TEST(FunctionName, DropsTemplateArgumentsAndReturnTypes) {
  EXPECT_EQ(function_name("_ZN5ocean3sumIdEET_RKSt6vectorIS1_SaIS1_EE"), "ocean::sum");
  EXPECT_EQ(function_name("_ZN5ocean5FieldIdE4nameB5cxx11Ev"), "Field::name");
}

TEST(FunctionName, NoReturnTypeOrScopeTakesItsPlace) {
  EXPECT_EQ(function_name("_Z6advectILi2EENSt9enable_ifIXltT_Li3EEvE4typeEv"), "advect");
  EXPECT_EQ(function_name("_Z5solveILi2EEDcv"), "solve");
  EXPECT_EQ(function_name("_ZN5ocean3addIdEEDTplfp_fp_ET_"), "ocean::add");
  EXPECT_EQ(function_name("_Z4pickIiEPFviEv"), "pick");
  EXPECT_EQ(function_name("_ZN9operators7LaplaceIdE5applyEv"), "Laplace::apply");
  EXPECT_EQ(function_name("_ZN4SortIZN4CellltERKS0_EUliE_E3runEv"), "Sort::run");
  EXPECT_EQ(function_name("_ZZ6advectIiEDcvENKUlT_E_clIiEEDaS0_"), "advect");
  EXPECT_EQ(function_name("_ZThn8_N4Grid4stepEv"), "Grid::step");
}

TEST(FunctionName, KeepsOperatorsWhole) {
  EXPECT_EQ(function_name("_ZN5ocean5FieldclEi"), "Field::operator()");
  EXPECT_EQ(function_name("_ZN5ocean5FieldlsEi"), "Field::operator<<");
  EXPECT_EQ(function_name("_ZN5oceanplIdEEiT_S1_"), "ocean::operator+");
}

TEST(FunctionName, CountsCopiesAndLambdasForTheirFunction) {
  EXPECT_EQ(function_name("advect._omp_fn.3"), "advect");
  EXPECT_EQ(function_name("_Z6advectv.constprop.0.cold"), "advect");
  EXPECT_EQ(function_name("_ZZ6advectvENKUliE_clEi"), "advect");
}

TEST(FunctionName, SpellsOutFortranModules) {
  EXPECT_EQ(function_name("__sea_ice_MOD_melt"), "sea_ice::melt");
  EXPECT_EQ(function_name("__ocean.impl_MOD_ice.constprop.0"), "ocean::ice");
  EXPECT_EQ(function_name("dgemm_"), "dgemm_");
}

TEST(FunctionName, LeavesWhatItCannotRead) {
  EXPECT_EQ(function_name("_Z"), "_Z");
  EXPECT_EQ(function_name(".L12"), ".L12");
}

}  // namespace
}  // namespace laggard::paths
