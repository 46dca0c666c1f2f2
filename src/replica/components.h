#pragma once

// The definitions of every component of ReplicaContext.

// IWYU pragma: begin_exports
#include "replica/batch_forwarder.h"
#include "replica/branch_resolver.h"
#include "replica/certifier.h"
#include "replica/configuration_keeper.h"
#include "replica/election.h"
#include "replica/forwarding_inbox.h"
#include "replica/frame_receiver.h"
#include "replica/frame_sender.h"
#include "replica/governance.h"
#include "replica/history_backfill.h"
#include "replica/history_exchange.h"
#include "replica/history_keeper.h"
#include "replica/history_queries.h"
#include "replica/leader_monitor.h"
#include "replica/leadership.h"
#include "replica/log_writer.h"
#include "replica/member_reads.h"
#include "replica/peer_throttle.h"
#include "replica/proposer.h"
#include "replica/queries.h"
#include "replica/read_barrier.h"
#include "replica/receipt_lookup.h"
#include "replica/replicated_log.h"
#include "replica/signer_keeper.h"
#include "replica/snapshot_fetcher.h"
#include "replica/snapshot_keeper.h"
#include "replica/snapshot_sender.h"
#include "replica/submissions.h"
// IWYU pragma: end_exports
