file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "(main|_test)\\.cc$")
add_library(laggard_sim STATIC ${sources})
target_include_directories(laggard_sim PUBLIC ${CMAKE_CURRENT_SOURCE_DIR}/..)
target_link_libraries(laggard_sim PUBLIC laggard_agent laggard_launch laggard_query)

add_executable(simulation main.cc)
target_link_libraries(simulation PRIVATE laggard_sim CLI11::CLI11)
laggard_test(simulation_test
             SOURCES alerts_test.cc busy_hosts_test.cc crowded_stores_test.cc
                     failover_test.cc launches_test.cc log_test.cc simulation_test.cc
                     lost_hosts_test.cc many_hosts_test.cc own_leaf_test.cc prober_test.cc replacements_test.cc
                     ends_test.cc job_ends_test.cc ticks_test.cc segments_test.cc uncodable_test.cc
                     held_copies_test.cc only_copies_test.cc outages_test.cc slow_links_test.cc
                     ways_to_a_trace_test.cc
                     gone_hosts_test.cc removal_test.cc partners_test.cc
             LIBRARIES laggard_sim)

# Sanitizers make a seed some twenty times slower.
if(LAGGARD_SANITIZE)
  set(seeds_per_test 10)
else()
  # Jobs, killed runs and timed runs each skip some checks, so only some of these have them all.
  set(seeds_per_test 320)
endif()
foreach(part RANGE 0 15)
  math(EXPR first "${part} * ${seeds_per_test}")
  add_test(NAME simulation.from_seed_${first} COMMAND simulation --seed ${first} --count ${seeds_per_test})
endforeach()
foreach(part RANGE 0 3)
  math(EXPR first "${part} * ${seeds_per_test}")
  add_test(NAME simulation.rough_from_seed_${first}
           COMMAND simulation --rough --seed ${first} --count ${seeds_per_test})
endforeach()
add_test(NAME simulation.long_blocks COMMAND simulation --long-blocks --count ${seeds_per_test})
add_test(NAME simulation.counts COMMAND simulation --counts --count ${seeds_per_test})
add_test(NAME simulation.rough_counts COMMAND simulation --rough --counts --count ${seeds_per_test})
add_test(NAME simulation.segments COMMAND simulation --segments --count ${seeds_per_test})
math(EXPR seeds_with_full_hosts "${seeds_per_test} / 5")
add_test(NAME simulation.full_hosts COMMAND simulation --full-hosts --count ${seeds_with_full_hosts})
add_test(NAME simulation.slow_links COMMAND simulation --slow-links --count ${seeds_per_test})
add_test(NAME simulation.slow_links_seed_67204014 COMMAND simulation --slow-links --seed 67204014)
add_test(NAME simulation.false_alarm COMMAND simulation --false-alarm --count ${seeds_per_test})
add_test(NAME simulation.rebooted COMMAND simulation --rebooted --count ${seeds_per_test})
add_test(NAME simulation.no_deadline COMMAND simulation --no-deadline --count ${seeds_per_test})
add_test(NAME simulation.rough_no_deadline
         COMMAND simulation --rough --no-deadline --count ${seeds_per_test})
add_test(NAME simulation.rough_seed_562200353 COMMAND simulation --rough --seed 562200353)
add_test(NAME simulation.segments_seed_57009034 COMMAND simulation --segments --seed 57009034)
add_test(NAME simulation.segments_seed_71004351 COMMAND simulation --segments --seed 71004351)
add_test(NAME simulation.segments_seed_55008187 COMMAND simulation --segments --seed 55008187)
add_test(NAME simulation.rough_seed_562204149 COMMAND simulation --rough --seed 562204149)
foreach(seed 10330 10834 11204 20437 20662 20695 30031 40408 41155 41391 41824 2001049 2001811 2002234 3000437
             4002247 4002394 5000338 5002098 7000732 897100042 897100357 897100414 897200395)
  add_test(NAME simulation.rebooted_seed_${seed} COMMAND simulation --rebooted --seed ${seed})
endforeach()
add_test(NAME simulation.segments_seed_873000133 COMMAND simulation --segments --seed 873000133)
add_test(NAME simulation.segments_seed_873100213 COMMAND simulation --segments --seed 873100213)
add_test(NAME simulation.segments_seed_873200857 COMMAND simulation --segments --seed 873200857)
add_test(NAME simulation.segments_seed_83000206 COMMAND simulation --segments --seed 83000206)
add_test(NAME simulation.timed_seed_874000194 COMMAND simulation --timed --seed 874000194)
add_test(NAME simulation.rough_seed_920000273 COMMAND simulation --rough --seed 920000273)
add_test(NAME simulation.seed_872200321 COMMAND simulation --seed 872200321)
add_test(NAME simulation.rough_seed_92001443 COMMAND simulation --rough --seed 92001443)
# Each once found a rare fault. A seed's run changes with the simulation, so named tests guard those faults.
foreach(seed 51316 3001836 3014792 78000449 700079599 700084320 700094897 880011700 910046128)
  add_test(NAME simulation.seed_${seed} COMMAND simulation --seed ${seed})
endforeach()
# Open bugs, in docs/known-issues.md. Each passes only while it fails in that way.
if(NOT LAGGARD_SANITIZE)
  add_test(NAME simulation.open_rebooted_seed_7001467 COMMAND simulation --rebooted --seed 7001467)
  set_tests_properties(simulation.open_rebooted_seed_7001467 PROPERTIES PASS_REGULAR_EXPRESSION "ms, not between")
  add_test(NAME simulation.open_rebooted_seed_8000122 COMMAND simulation --rebooted --seed 8000122)
  set_tests_properties(simulation.open_rebooted_seed_8000122 PROPERTIES PASS_REGULAR_EXPRESSION "no part of the life")
endif()
