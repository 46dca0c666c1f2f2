#include "crypto/parallel_hash.h"

#include <algorithm>

#include "common/error.h"

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif

namespace lemark {

#ifdef __x86_64__
namespace {

// Of the 16 lanes of AVX-512.
constexpr size_t min_busy_lane_count = 10;

bool has_parallel_size(ByteView message) { return message.size() >= 128 && message.size() <= 16'384; }

// The library has no code for other CPUs, even for SHA-256.
bool is_cpu_supported() {
  return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
         __builtin_cpu_supports("sse4.2");
}

using JobManager = std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)>;

JobManager create_job_manager(bool uses_avx) {
  JobManager manager(alloc_mb_mgr(0), free_mb_mgr);
  LEMARK_CHECK(manager != nullptr, "alloc_mb_mgr failed");
  if (uses_avx) {
    init_mb_mgr_auto(manager.get(), nullptr);
  } else {
    init_mb_mgr_sse(manager.get());
  }
  return manager;
}

// Returns nullptr if hashing one message at a time is fastest.
IMB_MGR* select_job_manager(std::span<const ByteView> messages) {
  size_t count = 0;
  size_t total_bytes = 0;
  size_t max_bytes = 0;
  for (const ByteView message : messages) {
    if (!has_parallel_size(message)) continue;
    ++count;
    total_bytes += message.size();
    max_bytes = std::max(max_bytes, message.size());
  }
  if (count < 2 || !is_cpu_supported()) return nullptr;
  // With the SHA extensions, the SSE code interleaves two messages. Only AVX-512 is faster than that.
  thread_local const JobManager narrow_manager = create_job_manager(false);
  const bool has_sha_extensions = (narrow_manager->features & IMB_FEATURE_SHANI) != 0;
  // The widest code wins only if the longest message leaves few of its lanes idle.
  if (total_bytes >= max_bytes * min_busy_lane_count &&
      (!has_sha_extensions || __builtin_cpu_supports("avx512bw"))) {
    // The library's own detection would use AVX although the kernel has disabled it.
    thread_local const JobManager wide_manager = create_job_manager(__builtin_cpu_supports("avx"));
    return wide_manager.get();
  }
  return has_sha_extensions && 2 * total_bytes >= 3 * max_bytes ? narrow_manager.get() : nullptr;
}

void check_job(const IMB_JOB* job) {
  LEMARK_CHECK(job == nullptr || job->status == IMB_STATUS_COMPLETED, "a SHA-256 job has status {}",
               static_cast<int>(job->status));
}

void compute_in_parallel(IMB_MGR* manager, std::span<const ByteView> messages, std::span<Digest> digests) {
  for (size_t index = 0; index < messages.size(); ++index) {
    if (!has_parallel_size(messages[index])) {
      digests[index] = compute_sha256({messages[index]});
      continue;
    }
    IMB_JOB& job = *IMB_GET_NEXT_JOB(manager);
    job.cipher_mode = IMB_CIPHER_NULL;
    job.cipher_direction = IMB_DIR_ENCRYPT;
    job.chain_order = IMB_ORDER_HASH_CIPHER;
    job.hash_alg = IMB_AUTH_SHA_256;
    job.src = messages[index].data();
    job.hash_start_src_offset_in_bytes = 0;
    job.msg_len_to_hash_in_bytes = messages[index].size();
    job.auth_tag_output = digests[index].data();
    job.auth_tag_output_len_in_bytes = sizeof(Digest);
    check_job(IMB_SUBMIT_JOB_NOCHECK(manager));
  }
  while (const IMB_JOB* job = IMB_FLUSH_JOB(manager)) check_job(job);
}

}  // namespace
#endif

void compute_each_sha256(std::span<const ByteView> messages, std::span<Digest> digests) {
#ifdef __x86_64__
  if (IMB_MGR* manager = select_job_manager(messages)) return compute_in_parallel(manager, messages, digests);
#endif
  std::ranges::transform(messages, digests.begin(),
                         [](ByteView message) { return compute_sha256({message}); });
}

}  // namespace lemark
