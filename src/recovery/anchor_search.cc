#include "recovery/anchor_search.h"

#include "audit/segment_objects.h"
#include "history/rebuild.h"

namespace lemark {
namespace {

// A log has one certificate per millisecond, and only a damaged or discarded one is of no use.
constexpr size_t max_anchor_candidate_count = 64;

using CertificatesByIndex = std::multimap<LogIndex, CommitCertificate>;

CertificatesByIndex list_last_certificates(const AuditContext& context,
                                           const std::vector<FrameFragment>& fragments, IndexRange range) {
  CertificatesByIndex certificates;
  const auto add_certificate = [&](const CommitCertificate& certificate) {
    if (!range.contains_index(certificate.checkpoint.id.index)) return;
    certificates.emplace(certificate.checkpoint.id.index, certificate);
    if (certificates.size() > max_anchor_candidate_count) certificates.erase(certificates.begin());
  };
  for (const FrameFragment& fragment : fragments) {
    read_fragment_frames(fragment, [&](const SharedFrame& frame) {
      if (frame->certificate) add_certificate(*frame->certificate);
    });
    const auto* file = std::get_if<StoredLogFile>(&fragment.file);
    if (file == nullptr) continue;
    scan_stored_log_file(*file, [&](const LogRecord& record) {
      if (const auto* certificate = std::get_if<CommitCertificate>(&record)) add_certificate(*certificate);
      return true;
    });
  }
  for (const std::filesystem::path& source : context.archives) {
    SegmentFiles(source, ObjectKind::manifest).visit_files(range, [&](const SegmentFile& file) {
      describe_failure([&] { add_certificate(read_segment_manifest(file.path).certificate); });
    });
  }
  return certificates;
}

}  // namespace

std::optional<CommitCertificate> find_certificate_before_loss(const AuditContext& context,
                                                              const ConfigurationHistory& configurations,
                                                              const std::vector<FrameFragment>& fragments,
                                                              const MerkleFrontier& start,
                                                              LogIndex lost_index) {
  if (start.tree_size >= lost_index) return std::nullopt;
  const CertificatesByIndex certificates =
      list_last_certificates(context, fragments, {start.tree_size, lost_index - 1});
  std::optional<CommitCertificate> last_certificate;
  MerkleTree tree(start);
  const auto try_certificate = [&](const CommitCertificate& certificate) {
    if (compute_root(tree.get_node_reader(), tree.get_size()) != certificate.checkpoint.root) return;
    verify_commit_certificate(configurations.get_certifying_configuration(certificate.checkpoint),
                              certificate);
    last_certificate = certificate;
  };
  const auto hash_frame = [&](const SharedFrame& frame) {
    if (frame->header.first_index < start.tree_size) return;
    append_frame_to_tree(frame, tree);
    for (auto [entry, end] = certificates.equal_range(tree.get_size() - 1); entry != end; ++entry)
      describe_failure([&, &certificate = entry->second] { try_certificate(certificate); });
  };
  // A malformed frame ends the provable entries like a lost one.
  describe_failure([&] {
    for (const FrameFragment& fragment : fragments) {
      if (fragment.range.first_index < lost_index) read_fragment_frames(fragment, hash_frame);
    }
  });
  return last_certificate;
}

}  // namespace lemark
