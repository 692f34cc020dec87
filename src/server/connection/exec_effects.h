// The effects of the server commands in one attempt of an EXEC. They last only if its transaction
// commits, and no other connection sees them before.
#pragma once

#include <functional>
#include <string>
#include <tuple>
#include <vector>

#include "server/connection/access_control.h"
#include "server/scripting/script_cache.h"

namespace pinkv {

struct ClientSession;

class ExecEffects {
 public:
  explicit ExecEffects(ClientSession& session);
  ExecEffects(const ExecEffects&) = delete;
  ExecEffects& operator=(const ExecEffects&) = delete;
  // Restores the settings of the connection, unless Commit was called.
  ~ExecEffects();

  void Defer(std::function<void()> effect) { deferred_effects_.push_back(std::move(effect)); }
  void Commit();

  // After FlushScripts, the block sees only these scripts, and not those of the port.
  ScriptCache& loaded_scripts() { return loaded_scripts_; }
  bool has_flushed_scripts() const { return has_flushed_scripts_; }
  void FlushScripts();

 private:
  ClientSession& session_;
  const std::tuple<std::string, std::string, std::string, bool, bool, bool, bool> settings_;
  const User user_;
  std::vector<std::function<void()>> deferred_effects_;
  ScriptCache loaded_scripts_;
  bool has_flushed_scripts_ = false;
  bool is_committed_ = false;
};

// Calls `effect` now, or when the running EXEC of `session` commits.
void ApplyOnCommit(ClientSession& session, std::function<void()> effect);

}  // namespace pinkv
