#include "server/connection/exec_effects.h"

#include "server/connection/client_session.h"

namespace pinkv {
namespace {

auto TieSettings(ClientSession& session) {
  return std::tie(session.name, session.library_name, session.library_version,
                  session.allows_replica_reads, session.is_exempt_from_eviction,
                  session.skips_touch, session.accepts_redirects);
}

}  // namespace

ExecEffects::ExecEffects(ClientSession& session)
    : session_(session), settings_(TieSettings(session)), user_(session.access.user()) {}

ExecEffects::~ExecEffects() {
  if (is_committed_) return;
  TieSettings(session_) = settings_;
  session_.access.RestoreUser(user_);
}

void ExecEffects::Commit() {
  is_committed_ = true;
  ScriptCache& cache = session_.port.scripts.cache();
  if (has_flushed_scripts_) cache = {};
  cache.AddAll(loaded_scripts_);
  for (const std::function<void()>& effect : deferred_effects_) effect();
}

void ExecEffects::FlushScripts() {
  loaded_scripts_ = {};
  has_flushed_scripts_ = true;
}

void ApplyOnCommit(ClientSession& session, std::function<void()> effect) {
  session.exec_effects != nullptr ? session.exec_effects->Defer(std::move(effect)) : effect();
}

}  // namespace pinkv
