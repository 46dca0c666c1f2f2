lemark_add_library(replica lemark_consensus lemark_replication lemark_snapshot lemark_history lemark_signer
                   lemark_wire spdlog::spdlog)
