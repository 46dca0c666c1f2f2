#include "crypto/parallel_hash.h"

#include <algorithm>

#include "common/error.h"

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif

namespace lemark {

#ifdef __x86_64__
namespace {

// With fewer messages, or with a long one among them, most lanes would idle.
constexpr ptrdiff_t min_parallel_count = 8;

bool has_parallel_size(ByteView message) { return message.size() >= 256 && message.size() <= 16'384; }

// The library has no code for other CPUs, even for SHA-256.
bool is_cpu_supported() {
  return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
         __builtin_cpu_supports("sse4.2");
}

IMB_MGR* get_job_manager() {
  thread_local const auto manager = [] {
    std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> created(alloc_mb_mgr(0), free_mb_mgr);
    LEMARK_CHECK(created != nullptr, "alloc_mb_mgr failed");
    // The library's own detection would use AVX although the kernel has disabled it.
    if (__builtin_cpu_supports("avx")) {
      init_mb_mgr_auto(created.get(), nullptr);
    } else {
      init_mb_mgr_sse(created.get());
    }
    return created;
  }();
  return manager.get();
}

void check_job(const IMB_JOB* job) {
  LEMARK_CHECK(job == nullptr || job->status == IMB_STATUS_COMPLETED, "a SHA-256 job has status {}",
               static_cast<int>(job->status));
}

void compute_in_parallel(std::span<const ByteView> messages, std::span<Digest> digests) {
  IMB_MGR* manager = get_job_manager();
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
  if (is_cpu_supported() && std::ranges::count_if(messages, has_parallel_size) >= min_parallel_count) {
    return compute_in_parallel(messages, digests);
  }
#endif
  std::ranges::transform(messages, digests.begin(),
                         [](ByteView message) { return compute_sha256({message}); });
}

}  // namespace lemark
