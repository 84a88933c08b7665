laggard_component(tree laggard_codec laggard_format laggard_net laggard_store
                  laggard_summary rt)
