#pragma once

// The entry point of Intel's multi-buffer library, which exists only on x86-64.

#include <intel-ipsec-mb.h>

#include <memory>

#include "common/error.h"

namespace lemark {

// The library has no code for other CPUs, even for SHA-256.
inline bool is_ipsec_library_supported() {
  return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
         __builtin_cpu_supports("sse4.2");
}

using JobManager = std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)>;

// The library's own detection would use AVX although the kernel has disabled it.
inline JobManager create_job_manager(bool uses_avx = __builtin_cpu_supports("avx")) {
  JobManager manager(alloc_mb_mgr(0), free_mb_mgr);
  LEMARK_CHECK(manager != nullptr, "alloc_mb_mgr failed");
  if (uses_avx) {
    init_mb_mgr_auto(manager.get(), nullptr);
  } else {
    init_mb_mgr_sse(manager.get());
  }
  return manager;
}

}  // namespace lemark
