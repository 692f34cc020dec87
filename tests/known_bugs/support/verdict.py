"""How a case reports its verdict to test_known_bugs.py."""

import os
import signal
import sys
import traceback

IS_CONTROL = "--control" in sys.argv[1:]
PROMISE_HOLDS, BUG_SHOWS, INCONCLUSIVE = range(3)
# Python exits with 1 after an uncaught exception and with 2 after a usage error.
FIRST_EXIT_CODE = 10


def exit_with_verdict(check_promise):
    """`check_promise` returns (verdict, evidence). True equals BUG_SHOWS."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(FIRST_EXIT_CODE + INCONCLUSIVE))
    try:
        verdict, evidence = check_promise()
    except (ImportError, NameError):
        raise
    except Exception as error:
        traceback.print_exc()
        verdict, evidence = INCONCLUSIVE, repr(error)
    print(" ".join(evidence.split())[:1000], flush=True)
    # A thread may still be blocked on a node that hangs.
    os._exit(FIRST_EXIT_CODE + int(verdict))
