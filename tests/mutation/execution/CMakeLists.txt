lemark_add_mutants(lemark_execution_mutants ../execution_mutants.toml lemark_ledger)
lemark_add_test(execution_mutant lemark_execution_mutants lemark_simulation_recovery tomlplusplus::tomlplusplus)
target_compile_definitions(execution_mutant_test
                           PRIVATE LEMARK_MUTANT_TABLE="${CMAKE_CURRENT_SOURCE_DIR}/../execution_mutants.toml")
