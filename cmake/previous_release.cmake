# Makes the unchanged sources of release 1.2.0 compile in unity batches, for scripts/build_previous_release.sh.
function(lemark_exclude_from_unity_build)
  # The last four define classes with equal names, which is harmless only with the release's own inlining.
  foreach(name proto health_proto crypto client pipeline tools_bench validator)
    set_target_properties(lemark_${name} PROPERTIES UNITY_BUILD OFF)
  endforeach()
  # Each repeats a local name of another source.
  foreach(name history/spelling_index io/unreadable_blocks maintenance/history_indexer maintenance/removal_notifier
          receipt/leaf_salt server/monitor server/read_session service/ledger_time_monitor
          service/proposal_forwarder tools/audit/lost_transfers tools/governance/genesis_commands
          tools/transfer/checkpoint_commands)
    cmake_path(GET name PARENT_PATH module)
    set_source_files_properties(src/${name}.cc DIRECTORY src/${module} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  endforeach()
endfunction()

add_compile_options(-Wno-subobject-linkage)
set(CMAKE_UNITY_BUILD ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 12)
cmake_language(DEFER CALL lemark_exclude_from_unity_build)
