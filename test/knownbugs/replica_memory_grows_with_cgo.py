"""With cgo, a ledger's resident memory must not grow with the number of threads that have filled its block cache."""

import os
import re
import subprocess
import sys

result = subprocess.run(
    ["go", "test", "-v", "-count=1", "-run=KnownBugFreedCacheBlocksStayResident", "./internal/ledger/statemachine"],
    cwd=os.environ["PROJECT"],
    stdout=subprocess.PIPE,
    text=True,
    check=False,
)
print(result.stdout)
if not (measurement := re.search("anonymous memory grew.*", result.stdout)):
    print("ERROR: the Go test printed no measurement; it needs Linux and cgo")
    sys.exit(2)
# The Go test passes while the bug exists.
has_bug = result.returncode == 0
print(f"{'FAIL' if has_bug else 'PASS'}: {measurement[0]}")
sys.exit(int(has_bug))
