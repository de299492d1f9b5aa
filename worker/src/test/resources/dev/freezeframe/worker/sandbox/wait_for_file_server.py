"""Makes a child flush a file whose FUSE server never answers, and then writes the file "heartbeat".

Once it has a pending signal, the child sleeps uninterruptibly. With the argument "exec", the child
executes the file instead, and the server never answers its read. With "exec-in-thread", a second
thread of the child does so. With "flush-in-last-thread", the child's main thread exits. With
"stat", the child calls stat once the file "gate" exists, and then creates the file "returned".
"""

import contextlib
import ctypes
import os
import signal
import struct
import sys
import threading
import time
from pathlib import Path

FUSE_GETATTR = 3
FUSE_OPEN = 14
FUSE_READ = 15
FUSE_FLUSH = 25
FUSE_INIT = 26
ENOSYS = 38
HEADER_BYTES = 16
REPLIES = {FUSE_INIT: struct.pack("4I2HI", 7, 22, 0, 0, 0, 0, 4096), FUSE_OPEN: bytes(16)}

executes_file = sys.argv[1].startswith("exec")
if executes_file:
    # An executable regular file of 4,096 bytes.
    REPLIES[FUSE_GETATTR] = struct.pack("16x2Q44x2I20x", 1, 4096, 0o100755, 1)

Path("file").touch()
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=100000,user_id=0,group_id=0".encode()
if ctypes.CDLL(None).mount(b"test", b"file", b"fuse", 0, options) != 0:
    raise SystemExit("cannot mount a FUSE file system")

if os.fork() == 0:
    os.close(device)
    if sys.argv[1] == "exec-in-thread":
        threading.Thread(target=os.execv, args=("file", ["file"])).start()
        signal.pause()
    if sys.argv[1] == "stat":
        Path("mounted").touch()
        while not os.access("gate", os.F_OK):
            time.sleep(0.01)
        with contextlib.suppress(OSError):
            Path("file").stat()
        Path("returned").touch()
        signal.pause()
    if executes_file:
        os.execv("file", ["file"])
    descriptor = os.open("file", os.O_RDONLY)
    if sys.argv[1] == "flush-in-last-thread":
        threading.Thread(target=os.close, args=(descriptor,)).start()
        ctypes.CDLL(None).pthread_exit(0)
    os.close(descriptor)
    os._exit(0)

blocked_opcode = FUSE_READ if executes_file else FUSE_FLUSH
if sys.argv[1] == "stat":
    blocked_opcode = FUSE_GETATTR
while True:
    _, opcode, request_id = struct.unpack_from("IIQ", os.read(device, 1 << 17))
    if opcode == blocked_opcode:
        break
    reply = REPLIES.get(opcode, b"")
    error = 0 if reply else -ENOSYS
    os.write(device, struct.pack("IiQ", HEADER_BYTES + len(reply), error, request_id) + reply)

Path("heartbeat").write_text(".")
signal.pause()
