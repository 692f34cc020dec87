#include "cluster/rpc/peer_security.h"

#include "base/serialization.h"

namespace pinkv {
namespace {

std::string EncodeTranscript(const PeerChallenge& challenge, PeerChallenge::Role prover) {
  std::string transcript = "pinkv peer proof 1";
  EncodeValue(transcript, prover);
  EncodeValue(transcript, challenge);
  return transcript;
}

}  // namespace

std::string PeerChallenge::ComputeProof(const Secret& cluster_secret, Role prover) const {
  return cluster_secret.ComputeMac(EncodeTranscript(*this, prover));
}

Status PeerChallenge::VerifyProof(const Secret& cluster_secret, Role prover,
                                  std::string_view proof) const {
  if (cluster_secret.AcceptsMac(EncodeTranscript(*this, prover), proof)) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "peer authentication for {} failed: the cluster secrets differ", subject);
}

}  // namespace pinkv
