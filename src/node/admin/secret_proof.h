// NodeRecord::secret_proof, through which a new node finds out whether it has the cluster's secret,
// even if it can reach no other node.
#pragma once

#include <string>

#include "cluster/metadata/cluster_view.h"
#include "runtime/security/secret.h"

namespace pinkv {

// Never empty. Like a proof on a peer port, it reveals nothing about a random secret.
std::string ComputeSecretProof(const Secret& cluster_secret);

// Fails with kAlreadyExists if nodes that are not down have published proofs, and `cluster_secret`
// matches none of them.
Status CheckSecretProofs(const ClusterView& view, const Secret& cluster_secret);

}  // namespace pinkv
