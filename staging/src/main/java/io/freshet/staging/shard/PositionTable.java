package io.freshet.staging.shard;

import java.util.Arrays;

/**
 * From an id's hash to the position of its row in the {@link RowCache}: open addressing over one
 * array, so a lookup costs one cache miss. Ids that share a hash each have a place.
 */
final class PositionTable {
  /** A hash of 0 is stored as 1, so that 0 can mean a free place. */
  private long[] places = new long[16];

  private int size;
  private final int salt;

  /**
   * @param salt random, so that ids cannot be chosen to crowd one stretch of the array
   */
  PositionTable(int salt) {
    this.salt = salt | 1;
  }

  /** The first place with this hash, or -1. */
  int find(int hash) {
    return search(stored(hash), home(stored(hash)));
  }

  /** The next place with the hash of this one, or -1. */
  int next(int place) {
    return search(hashAt(place), place + 1);
  }

  int position(int place) {
    return (int) places[place];
  }

  void move(int place, int position) {
    places[place] = pack(hashAt(place), position);
  }

  void add(int hash, int position) {
    if (++size > places.length / 2) {
      long[] old = places;
      places = new long[2 * old.length];
      Arrays.stream(old).filter(entry -> entry != 0).forEach(this::insert);
    }
    insert(pack(stored(hash), position));
  }

  /** The place of a position that is present. */
  int placeOf(int hash, int position) {
    int place = find(hash);
    while (position(place) != position) {
      place = next(place);
    }
    return place;
  }

  /** Closes the gap, so that no search ends early. */
  void remove(int emptied) {
    int gap = emptied;
    int mask = places.length - 1;
    for (int place = (gap + 1) & mask; places[place] != 0; place = (place + 1) & mask) {
      if (((place - home(hashAt(place))) & mask) >= ((place - gap) & mask)) {
        places[gap] = places[place];
        gap = place;
      }
    }
    places[gap] = 0;
    size--;
  }

  private int search(int hash, int from) {
    int mask = places.length - 1;
    for (int place = from & mask; places[place] != 0; place = (place + 1) & mask) {
      if (hashAt(place) == hash) {
        return place;
      }
    }
    return -1;
  }

  private void insert(long entry) {
    int place = home((int) (entry >>> 32));
    while (places[place] != 0) {
      place = (place + 1) & (places.length - 1);
    }
    places[place] = entry;
  }

  /** A shard's hashes share their high bits, so they are mixed again. */
  private int home(int hash) {
    return (hash * salt) >>> Integer.numberOfLeadingZeros(places.length - 1);
  }

  private int hashAt(int place) {
    return (int) (places[place] >>> 32);
  }

  private static int stored(int hash) {
    return hash == 0 ? 1 : hash;
  }

  private static long pack(int hash, int position) {
    return (long) hash << 32 | Integer.toUnsignedLong(position);
  }
}
