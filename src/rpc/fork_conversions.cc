#include "rpc/fork_conversions.h"

#include "common/text.h"

namespace lemark {

v1::ForkReport to_proto(const ForkReport& report) {
  v1::ForkReport message;
  if (report.certificate) *message.mutable_certificate() = to_proto(*report.certificate);
  if (!report.proof) return message;
  v1::ForkProof& proof = *message.mutable_proof();
  *proof.mutable_shorter() = to_proto(report.proof->shorter);
  *proof.mutable_longer() = to_proto(report.proof->longer);
  proof.set_prefix_root(std::string(to_string_view(report.proof->prefix_root)));
  for (const Digest& hash : report.proof->consistency_proof)
    proof.add_consistency_proof(std::string(to_string_view(hash)));
  return message;
}

ForkReport from_proto(const v1::ForkReport& message) {
  ForkReport report;
  if (message.has_certificate()) report.certificate = from_proto(message.certificate());
  if (!message.has_proof()) return report;
  const v1::ForkProof& proof = message.proof();
  report.proof = {from_proto(proof.shorter()), from_proto(proof.longer()),
                  to_byte_array<Digest>("prefix_root", to_byte_view(proof.prefix_root()))};
  for (const std::string& hash : proof.consistency_proof())
    report.proof->consistency_proof.push_back(to_byte_array<Digest>("consistency_proof", to_byte_view(hash)));
  return report;
}

}  // namespace lemark
