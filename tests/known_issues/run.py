#!/usr/bin/env python3
"""Runs the known issues that take real processes to show, each of which is expected to fail.

Each `known_issue_*.py` beside this file is a program that runs in a network namespace of its own.
It exits with 1 if the behaviour is wrong, with 0 if it is right, and with 2 if it could not set up
its case. With `--control` it leaves the trigger out.
"""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from enum import Enum
from pathlib import Path

HERE = Path(__file__).resolve().parent
LIMIT_S = 900
# Real processes race, so a bug counts as gone only when it has not shown in so many runs.
RUNS = 3
# A test with this sentence in its description may pass.
INTERMITTENT = "It shows only now and then."


class Verdict(Enum):
    SHOWN = "fails as expected"
    NOT_SHOWN = "not shown this time"
    MENDED = "FAIL: it passes, so it is a known issue no longer"
    BROKEN = "FAIL: it cannot set up its case"


def run_once(test: Path) -> tuple[int, str]:
    """Its exit status and its last line. Its processes end with it, since it is their first."""
    as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
    own = ["unshare", *as_root, "--pid", "--kill-child", "--mount-proc"]
    # The first process of a namespace ignores signals, so that is `timeout` and not the test.
    command = [*own, "timeout", "--kill-after=10", str(LIMIT_S), sys.executable, "-B", str(test)]
    ran = subprocess.run(
        command, cwd=HERE.parent.parent, stdin=subprocess.DEVNULL, capture_output=True, text=True
    )
    # Python exits with 1 at an exception too.
    if "Traceback (most recent call last)" in ran.stderr or not ran.stdout.strip():
        return 2, (ran.stderr.strip().splitlines() or ["it printed nothing"])[-1]
    return ran.returncode, ran.stdout.strip().splitlines()[-1]


def judge(test: Path) -> Verdict:
    began, is_intermittent = time.monotonic(), INTERMITTENT in test.read_text()
    verdict = Verdict.BROKEN
    for run in range(1, RUNS + 1):
        status, said = run_once(test)
        if status == 1:
            verdict = Verdict.SHOWN
            break
        if is_intermittent:
            verdict = Verdict.NOT_SHOWN
            break
        if status == 0:
            verdict = Verdict.MENDED
    took_s = time.monotonic() - began
    print(f"{test.stem}: {verdict.value} ({took_s:.0f} s, run {run})\n    {said[:300]}", flush=True)
    return verdict


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-j", type=int, default=len(os.sched_getaffinity(0)), help="tests at once")
    parser.add_argument("words", nargs="*", help="run only tests whose names have one of these")
    args = parser.parse_args()
    tests = sorted(HERE.glob("known_issue_*.py"))
    tests = [it for it in tests if any(word in it.stem for word in args.words or [""])]
    with ThreadPoolExecutor(args.j) as pool:
        verdicts = list(pool.map(judge, tests))
    shown, unshown = verdicts.count(Verdict.SHOWN), verdicts.count(Verdict.NOT_SHOWN)
    failed = len(verdicts) - shown - unshown
    print(f"known-issues: {shown} passed, {failed} failed, {unshown} skipped")
    sys.exit(failed > 0 or not tests)


if __name__ == "__main__":
    main()
