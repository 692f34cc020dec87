// A retryable error: the request was not executed, and its client may send it again.
#pragma once

#include <string>
#include <string_view>

#include "base/identifiers.h"

namespace pinkv {

struct Refusal {
  static Refusal ForCause(std::string_view cause) { return {"TRYAGAIN " + std::string(cause)}; }
  static Refusal ForRedirect(SlotId slot, std::string_view host, uint16_t port) {
    return {fmt::format("MOVED {} {}:{}", slot, host, port), /*is_redirect=*/true};
  }

  std::string message;       // The reply, with its code.
  bool is_redirect = false;  // MOVED instead of TRYAGAIN.
  bool is_overload = false;
  bool is_repetition = false;  // Its only cause is an earlier refusal of the pipeline.
};

// It has one text for every cause, because ioredis repeats a pipeline only if its errors are equal.
inline const Refusal& GetOverloadRefusal() {
  static const Refusal kRefusal{.message = "TRYAGAIN The shard or the key is overloaded",
                                .is_overload = true};
  return kRefusal;
}

// Stock clients do not retry this code. They send a request up to 17 times after TRYAGAIN.
inline const Refusal& GetLastingOverloadRefusal() {
  static const Refusal kRefusal{.message = "TRYAGAINLATER The shard is overloaded",
                                .is_overload = true};
  return kRefusal;
}

}  // namespace pinkv
