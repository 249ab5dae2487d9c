package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.Postings.CODE_BITS;
import static io.freshet.search.index.terms.Postings.CODE_MASK;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.junit.jupiter.api.Test;

class PackedPostingsTest {
  @Test
  void readsBackListsOfEveryDensityWhetherTheirDocsAreSpreadOrLieTogether() throws IOException {
    for (int seed = 0; seed < 400; seed++) {
      Random random = new Random(seed);
      int maxDoc = seed == 0 ? Postings.MAX_DOCS : 1 + random.nextInt(1 << random.nextInt(24));
      int from = random.nextBoolean() ? 0 : random.nextInt(maxDoc);
      int to = random.nextBoolean() ? maxDoc : Math.min(maxDoc, from + 1 + random.nextInt(3000));
      int[] docs =
          random
              .ints(random.nextInt(1 << random.nextInt(13)), from, to)
              .sorted()
              .distinct()
              .toArray();
      int ceiling = random.nextInt(1 << random.nextInt(CODE_BITS + 1));
      int[] entries =
          Arrays.stream(docs).map(doc -> doc << CODE_BITS | random.nextInt(ceiling + 1)).toArray();
      PackedPostings packed = packed(entries, maxDoc, ceiling);

      for (int round = 0; round < 20; round++) {
        int first = random.nextInt(entries.length + 1);
        int end = random.nextInt(first, entries.length + 1);
        int[] copied = new int[end - first];
        packed.seek(random.nextInt(maxDoc + 1));
        packed.copy(first, end, copied, 0);
        assertThat(copied).as("seed %d", seed).isEqualTo(Arrays.copyOfRange(entries, first, end));
      }

      int[] asked =
          IntStream.concat(random.ints(200, 0, maxDoc + 100), Arrays.stream(docs))
              .sorted()
              .toArray();
      int[] found = Arrays.stream(asked).map(doc -> Arrays.binarySearch(docs, doc)).toArray();
      assertThat(Arrays.stream(asked).map(packed::seek).toArray())
          .as("seed %d", seed)
          .isEqualTo(Arrays.stream(found).map(at -> at < 0 ? ~at : at).toArray());
      int[] codes = new int[asked.length];
      packed.codes(asked, asked.length, codes);
      assertThat(codes)
          .isEqualTo(
              Arrays.stream(found).map(at -> at < 0 ? 0 : entries[at] & CODE_MASK).toArray());
      int[] kept = asked.clone();
      assertThat(Arrays.copyOf(kept, packed.retain(kept, 0, kept.length)))
          .isEqualTo(Arrays.stream(found).filter(at -> at >= 0).map(at -> docs[at]).toArray());
    }
  }

  @Test
  void aPostingOfOneDocInAHundredTakesUnderTwoAndAHalfBytes() throws IOException {
    int[] entries = IntStream.range(0, 10_000).map(i -> ((100 * i) << CODE_BITS) | 200).toArray();
    assertThat(packed(entries, 1_000_000, 200).end()).isLessThan(25_000);
  }

  private static PackedPostings packed(int[] entries, int maxDoc, int ceiling) throws IOException {
    ByteBuffersDataOutput out = new ByteBuffersDataOutput();
    out.writeByte((byte) -1);
    PackedPostings.write(entries, 0, entries.length, maxDoc, ceiling, out);
    long end = out.size();
    out.writeLong(-1);
    MemorySegment file = MemorySegment.ofArray(out.toArrayCopy());
    PackedPostings packed =
        new PackedPostings(file, 1, maxDoc, entries.length, ceiling, NumberLists.NONE);
    assertThat(packed.end()).isEqualTo(end);
    return packed;
  }
}
