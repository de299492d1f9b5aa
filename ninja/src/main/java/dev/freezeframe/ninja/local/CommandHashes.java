package dev.freezeframe.ninja.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The hash functions with which {@code ninja} identifies a command in its log. */
final class CommandHashes {
  private static final int FIRST_RAPIDHASH_VERSION = 7;

  private static final long MURMUR_SEED = 0xDECAFBADDECAFBADL;
  private static final long MURMUR_MULTIPLIER = 0xc6a4a7935bd1e995L;
  private static final int MURMUR_SHIFT = 47;

  private static final long RAPID_SEED = 0xbdd89aa982704029L;
  private static final long[] RAPID_SECRETS = {
    0x2d358dccaa6c78a5L, 0x8bb84b93962eacc9L, 0x4b33a62ed433d4a3L
  };

  private CommandHashes() {}

  static long hashCommand(String command, int logVersion) {
    ByteBuffer bytes = ByteBuffer.wrap(command.getBytes(UTF_8)).order(ByteOrder.LITTLE_ENDIAN);
    return logVersion < FIRST_RAPIDHASH_VERSION
        ? computeMurmurHash(bytes)
        : computeRapidHash(bytes);
  }

  /** MurmurHash64A. The libraries take only a seed of 32 bits. */
  private static long computeMurmurHash(ByteBuffer bytes) {
    long hash = MURMUR_SEED ^ (bytes.limit() * MURMUR_MULTIPLIER);
    while (bytes.remaining() >= Long.BYTES) {
      long word = bytes.getLong() * MURMUR_MULTIPLIER;
      hash = (hash ^ ((word ^ (word >>> MURMUR_SHIFT)) * MURMUR_MULTIPLIER)) * MURMUR_MULTIPLIER;
    }
    if (bytes.hasRemaining()) {
      for (int shift = 0; bytes.hasRemaining(); shift += Byte.SIZE) {
        hash ^= Byte.toUnsignedLong(bytes.get()) << shift;
      }
      hash *= MURMUR_MULTIPLIER;
    }
    hash = (hash ^ (hash >>> MURMUR_SHIFT)) * MURMUR_MULTIPLIER;
    return hash ^ (hash >>> MURMUR_SHIFT);
  }

  /** Version 1 of rapidhash. */
  private static long computeRapidHash(ByteBuffer bytes) {
    int length = bytes.limit();
    long seed = RAPID_SEED ^ mixWords(RAPID_SEED ^ RAPID_SECRETS[0], RAPID_SECRETS[1]) ^ length;
    long first = 0;
    long second = 0;
    if (length > 16) {
      seed = absorbBlocks(bytes, seed);
      first = bytes.getLong(length - 16);
      second = bytes.getLong(length - 8);
    } else if (length >= 4) {
      int offset = length >= 8 ? 4 : 0;
      first = joinWords(bytes, 0, length - 4);
      second = joinWords(bytes, offset, length - 4 - offset);
    } else if (length > 0) {
      first =
          (Byte.toUnsignedLong(bytes.get(0)) << 56)
              | (Byte.toUnsignedLong(bytes.get(length / 2)) << 32)
              | Byte.toUnsignedLong(bytes.get(length - 1));
    }
    first ^= RAPID_SECRETS[1];
    second ^= seed;
    return mixWords(
        (first * second) ^ RAPID_SECRETS[0] ^ length,
        Math.unsignedMultiplyHigh(first, second) ^ RAPID_SECRETS[1]);
  }

  private static long absorbBlocks(ByteBuffer bytes, long seed) {
    long[] lanes = {seed, seed, seed};
    while (bytes.limit() > 48 && bytes.remaining() >= 48) {
      for (int lane = 0; lane < lanes.length; lane++) {
        lanes[lane] =
            mixWords(bytes.getLong() ^ RAPID_SECRETS[lane], bytes.getLong() ^ lanes[lane]);
      }
    }
    long state = lanes[0] ^ lanes[1] ^ lanes[2];
    if (bytes.remaining() > 16) {
      state =
          mixWords(bytes.getLong() ^ RAPID_SECRETS[2], bytes.getLong() ^ state ^ RAPID_SECRETS[1]);
    }
    if (bytes.remaining() > 16) {
      state = mixWords(bytes.getLong() ^ RAPID_SECRETS[2], bytes.getLong() ^ state);
    }
    return state;
  }

  private static long joinWords(ByteBuffer bytes, int highOffset, int lowOffset) {
    return ((long) bytes.getInt(highOffset) << 32)
        | Integer.toUnsignedLong(bytes.getInt(lowOffset));
  }

  private static long mixWords(long first, long second) {
    return (first * second) ^ Math.unsignedMultiplyHigh(first, second);
  }
}
