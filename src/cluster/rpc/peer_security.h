// How the nodes of a cluster authenticate each other. See docs/formats/peer-protocol.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "runtime/security/secret.h"
#include "runtime/security/tls_context.h"

namespace pinkv {

// Anyone who can connect obtains a proof, so the secret must withstand offline guessing.
inline constexpr size_t kMinClusterSecretBytes = 32;

struct PeerSecurity {
  Secret cluster_secret;  // If empty, peers are not authenticated.
  SharedTlsContext tls;
};

// One mutual challenge-response. A proof is valid only for one role, subject and pair of nonces, so
// it can be neither replayed, nor reflected, nor relayed to another port.
struct PeerChallenge {
  enum class Role : uint8_t { kClient, kServer };

  std::string ComputeProof(const Secret& cluster_secret, Role prover) const;
  Status VerifyProof(const Secret& cluster_secret, Role prover, std::string_view proof) const;

  std::string subject;  // Identifies what the client connects to.
  std::string client_nonce;
  std::string server_nonce;
};

}  // namespace pinkv
