#include "server/pubsub/key_event_classes.h"

namespace pinkv {
namespace {

// Indexed by bit number.
constexpr std::string_view kLetters = "g$lshzxetdnKEm";

constexpr uint32_t GetBit(char letter) { return uint32_t{1} << kLetters.find(letter); }

constexpr uint32_t kAllBits = GetBit('n') - 1;  // What "A" stands for.
constexpr uint32_t kChannelBits = GetBit('K') | GetBit('E');

}  // namespace

Result<KeyEventClasses> KeyEventClasses::Parse(std::string_view letters) {
  KeyEventClasses classes;
  for (const char letter : letters) {
    if (letter != 'A' && !kLetters.contains(letter)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "Invalid event class character. Use 'Ag$lshzxeKEtmdn'.");
    }
    classes.bits_ |= letter == 'A' ? kAllBits : GetBit(letter);
  }
  return classes;
}

std::string KeyEventClasses::ToString() const {
  const bool has_all = (bits_ & kAllBits) == kAllBits;
  std::string letters = has_all ? "A" : "";
  for (const char letter : kLetters) {
    if (HasClass(letter) && !(has_all && (GetBit(letter) & kAllBits) != 0)) letters += letter;
  }
  return letters;
}

bool KeyEventClasses::HasClass(char letter) const { return (bits_ & GetBit(letter)) != 0; }

bool KeyEventClasses::IsEnabled() const {
  return (bits_ & kChannelBits) != 0 && (bits_ & ~kChannelBits) != 0;
}

}  // namespace pinkv
