#include "node/admin/secret_proof.h"

#include <absl/strings/escaping.h>

namespace pinkv {
namespace {

constexpr std::string_view kProofMessage = "pinkv node record proof 1";
constexpr std::string_view kProofWithoutSecret = "none";

bool AcceptsProof(const Secret& cluster_secret, const std::string& proof) {
  if (cluster_secret.empty()) return proof == kProofWithoutSecret;
  std::string mac;
  return absl::Base64Unescape(proof, &mac) && cluster_secret.AcceptsMac(kProofMessage, mac);
}

}  // namespace

std::string ComputeSecretProof(const Secret& cluster_secret) {
  return cluster_secret.empty() ? std::string(kProofWithoutSecret)
                                : absl::Base64Escape(cluster_secret.ComputeMac(kProofMessage));
}

Status CheckSecretProofs(const ClusterView& view, const Secret& cluster_secret) {
  const NodeRecord* example = nullptr;
  for (const auto& [name, node] : view.nodes) {
    if (node.record.is_down || node.record.secret_proof.empty()) continue;
    if (AcceptsProof(cluster_secret, node.record.secret_proof)) return {};
    if (example == nullptr) example = &node.record;
  }
  if (example == nullptr) return {};
  return MakeError(ErrorCode::kAlreadyExists,
                   "etcd holds a cluster whose nodes, such as {} at {}, {}; to join it, correct "
                   "cluster-secret-file, and to create another cluster, use another etcd",
                   example->name, example->seed_endpoint.ToString(),
                   example->secret_proof == kProofWithoutSecret ? "have no cluster secret"
                                                                : "have another cluster secret");
}

}  // namespace pinkv
