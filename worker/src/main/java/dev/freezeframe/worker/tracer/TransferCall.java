package dev.freezeframe.worker.tracer;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** The x86-64 system calls whose result is a byte count that {@link Transfer} can judge. */
enum TransferCall {
  COPY_FILE_RANGE(326),
  GETRANDOM(318),
  PREAD64(17),
  PREADV(295),
  PREADV2(327),
  PWRITE64(18),
  PWRITEV(296),
  PWRITEV2(328),
  READ(0),
  READV(19),
  RECVFROM(45),
  RECVMSG(47),
  SENDFILE(40),
  SENDMSG(46),
  SENDTO(44),
  SPLICE(275),
  WRITE(1),
  WRITEV(20);

  private final int number;

  TransferCall(int number) {
    this.number = number;
  }

  static Optional<TransferCall> findCall(int callNumber) {
    return Arrays.stream(values()).filter(call -> call.number == callNumber).findFirst();
  }

  int getNumber() {
    return number;
  }

  /** A copy between descriptors counts as a write. */
  boolean isRead() {
    return switch (this) {
      case GETRANDOM, PREAD64, PREADV, PREADV2, READ, READV, RECVFROM, RECVMSG -> true;
      case COPY_FILE_RANGE,
          PWRITE64,
          PWRITEV,
          PWRITEV2,
          SENDFILE,
          SENDMSG,
          SENDTO,
          SPLICE,
          WRITE,
          WRITEV ->
          false;
    };
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
