// The secrets and certificates of a node. See docs/security.md.
#pragma once

#include <string_view>

#include "cluster/rpc/peer_security.h"
#include "server/resp/client_login.h"

namespace pinkv {

inline constexpr std::string_view kAdministratorName = "admin";

// For administration commands. An operator has a password, and a node has the cluster secret.
struct AdminCredentials {
  ClientCredentials client;
  Secret cluster_secret;
  uint64_t cluster_id = 0;  // Of the calling node, if it is known.
};

// By default nothing is authenticated or encrypted.
struct NodeSecurity {
  bool RequiresAuthentication() const {
    return !application_password.empty() || !readonly_password.empty() || !admin_password.empty();
  }
  // For this node's calls to the seed and client ports of others.
  AdminCredentials GetNodeCredentials() const {
    return {{.tls = client_tls}, peers.cluster_secret};
  }

  // If RequiresAuthentication(), a user whose password is empty is disabled.
  Secret application_password;
  Secret readonly_password;
  Secret admin_password;
  SharedTlsContext client_tls;  // For the seed port and the client ports.
  PeerSecurity peers;
};

}  // namespace pinkv
