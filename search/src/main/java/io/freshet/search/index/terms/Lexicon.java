package io.freshet.search.index.terms;

import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Numbers terms from 0, for one overlay or several in a row. One thread adds, and any thread reads
 * the terms that were there when its view was opened.
 */
final class Lexicon {
  /** Names it in a cache, without keeping it. */
  final Object identity = new Object();

  final KeyTable ids = new KeyTable();
  final TermOrder order = new TermOrder(this);

  private final Map<Analysis, Runs> runs = new HashMap<>();

  /** By id, the term's entry in {@link #ids}. */
  private volatile int[] addresses = {};

  /** By id, the term's {@link WholeFields#hash}, or 0 until that is needed. */
  private int[] hashes = {};

  /** By number, a marker's id, or 0 until it has one. Its field's words had theirs first. */
  private int[] markers = {};

  private int size;

  /** The term's id, which it is given now if it is new. */
  int idOf(long[] keys, int at, int hash) {
    int id = ids.find(keys, at, hash);
    if (id != KeyTable.ABSENT) {
      return id;
    }
    if (size == addresses.length) {
      addresses = ArrayUtil.grow(addresses);
    }
    addresses[size] = ids.add(keys, at, size);
    return size++;
  }

  /** The same for several terms. */
  void idsOf(KeyBatch terms, int[] into) {
    ids.findMost(terms, into);
    for (int i = 0; i < terms.count; i++) {
      if (into[i] == KeyTable.ABSENT) {
        into[i] = idOf(terms.keys, terms.starts[i], terms.hashes[i]);
      }
    }
  }

  /** What the analysis has said of the runs of text so far. */
  Runs runs(Analysis analysis) {
    return runs.computeIfAbsent(analysis, _ -> new Runs(analysis, this));
  }

  /** Frees what only the adding of text needs. */
  void forgetRuns() {
    runs.clear();
  }

  /** The term's id, or {@link KeyTable#ABSENT}. */
  int find(long[] key) {
    return ids.find(key, 0, Keys.hash(key, 0));
  }

  /** That of a short field, given the ids of its first and last word. */
  int printOf(int first, int last, int words) {
    hashes = ArrayUtil.grow(hashes, size);
    return WholeFields.print(hashOf(first), hashOf(last), words);
  }

  private int hashOf(int id) {
    if (hashes[id] == 0) {
      hashes[id] = WholeFields.hash(ids.entries(), addresses[id]);
    }
    return hashes[id];
  }

  /** The id of a print's marker. */
  int markerOf(int print) {
    int number = WholeFields.numberOf(print);
    if (markers.length == 0) {
      markers = new int[WholeFields.MARKERS];
    }
    if (markers[number] == 0) {
      long[] key = WholeFields.marker(number).key;
      markers[number] = idOf(key, 0, Keys.hash(key, 0));
    }
    return markers[number];
  }

  int entryOf(int id) {
    return addresses[id];
  }

  int idAt(int entry) {
    return ids.valueAt(entry);
  }

  void read(int entry, BytesRefBuilder term) {
    Keys.read(ids.entries(), entry, term);
  }

  int size() {
    return size;
  }

  long bytes() {
    // Each term has an address, and a place in the order.
    long bytes = ids.bytes() + Integer.BYTES * (2L * size + hashes.length);
    for (Runs known : runs.values()) {
      bytes += known.bytes();
    }
    return bytes;
  }
}
