// Draws commands for keys of each type.
#pragma once

#include "simulation/checks/key_model.h"
#include "simulation/environment/seeded_random.h"

namespace pinkv {

enum class KeyKind {
  kString,
  kCounter,
  kHash,
  kSortedSet,
  kSet,
  kList,
  kTokenArray,
  kStream,
  kExpiringHash,  // Its fields get deadlines.
};

struct KeyShape {
  KeyKind kind = KeyKind::kString;
  uint32_t member_count = 1;  // Members are drawn from this many.
  uint16_t member_padding_bytes = 0;
  uint16_t max_value_bytes = 0;
  bool uses_expiry = false;
};

// Reads the whole value.
KeyCommand MakeFullRead(KeyKind kind);

class CommandGenerator {
 public:
  explicit CommandGenerator(SeededRandom& random) : random_(random) {}

  // Collections end up below, around or above the limits of inline values.
  KeyShape DrawShape(KeyKind kind, uint16_t max_value_bytes, bool uses_expiry);
  KeyCommand DrawRead(const KeyShape& shape);
  // Each string and each value of a hash is a token that was never used before.
  KeyCommand DrawWrite(const KeyShape& shape, UnixMillis now);

 private:
  Word DrawInteger(Word min, Word max);
  Word DrawValue(uint16_t max_bytes);
  // Distinct, and occasionally most of the shape's members.
  Words DrawMembers(const KeyShape& shape);
  Word DrawMember(const KeyShape& shape);
  UnixMillis DrawExpiry(UnixMillis now);
  KeyCommand DrawListRead(const KeyShape& shape);
  KeyCommand DrawListWrite(const KeyShape& shape);
  KeyCommand DrawCollectionWrite(const KeyShape& shape);
  KeyCommand DrawFieldExpiryWrite(const KeyShape& shape, UnixMillis now);
  KeyCommand DrawTokenArrayRead(const KeyShape& shape);
  KeyCommand DrawTokenArrayWrite(const KeyShape& shape);
  KeyCommand DrawStreamRead();
  KeyCommand DrawStreamWrite(const KeyShape& shape);

  SeededRandom& random_;
  uint32_t last_serial_ = 0xffff;  // Members have lower serials.
};

}  // namespace pinkv
