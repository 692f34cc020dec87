# Bug 42: a fragment of a wrapped password logged in

Found by an independent tester (model), external contracts. Fixed.

**How it showed.** With `xxd -p` output as the administrator's password file, `AUTH admin` with the last four digits replied OK.

**Cause.** Every line of a secret file is a valid value, for rotation. The check for wrapped values knew only the widths 64 and 76,
only Base64 symbols, and only a last line with a multiple of four characters.

**Fix.** `IsContinuation` ignores the alphabet. It refuses a line under 16 characters after a line of any width from 16, and any
fragment at the widths of the usual generators. `#literal:` still overrides it.

**Rejected.**

- A minimum length for all lines of such a file: it stops the rotation between two short passwords, which is not ambiguous.
- Refusing any line that is shorter than its predecessor: a rotation uses both orders, so every pair of unequal lengths would fail.
- Joining the lines: two whole values would silently become one.

**What remains.** A value folded at an unusual width, with a last line of 16 characters or more, looks exactly like two values, and
each part logs in. Such a part is too long to guess.

**Test.** `SecretFileTest.RefusesAShortFragmentAfterALineOfAnyWidth` and `RefusesAFragmentOfAnySizeAtTheWidthsOfGenerators`. An older
assertion required that 64 hexadecimal digits and `abcd` be two values. That was this bug, and the first test now requires the opposite.

**Cost.** Some files that 0.3.0 accepted need `#literal:`.

**Without the fix.** With the earlier Base64 check restored, both tests fail because a wrapped value is accepted.
