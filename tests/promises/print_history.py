"""Usage: print_history.py OUTPUT_DIRECTORY TARGET START_TIME END_TIME"""
import pickle
import re
import sys
from pathlib import Path

sys.dont_write_bytecode = True
directory, target, start, end = (
    Path(sys.argv[1]),
    sys.argv[2],
    float(sys.argv[3]),
    float(sys.argv[4]),
)
for fault in pickle.loads((directory / "run.pickle").read_bytes())[0]:
    if fault.start < end and fault.end > start:
        print(fault)
operations = [
    each
    for path in directory.glob("*.history")
    for each in pickle.loads(path.read_bytes())[1]
    if each.target == target
    and each.sent < end
    and (each.answered or each.session.lost or each.sent) > start
]
for operation in sorted(operations, key=lambda each: each.sent):
    text = re.sub(
        r"""'(lease_key|wire_handle)': b(['"]).*?\2, """
        r"""|'(expects': \(.*?\)|(target|sent|was_created)': \S+?), """,
        "",
        repr(operation),
    )
    print(f"{operation.sent:.4f}", text.replace("'", ""))
