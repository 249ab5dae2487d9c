package io.freshet.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.runtime.disk.DirectReads.Range;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectReadsTest {
  @Test
  void givesEachRangeThatExistsAndNoOther(@TempDir Path folder) throws IOException {
    assumeTrue(
        Files.exists(Path.of("/proc/sys/fs/aio-nr"))
            && Set.of("ext4", "xfs").contains(Files.getFileStore(folder).type()));
    Random random = new Random(1);
    byte[] content = new byte[30_001];
    random.nextBytes(content);
    Path file = Files.write(folder.resolve("file"), content);
    for (int round = 0; round < 30; round++) {
      List<Range> ranges = new ArrayList<>();
      for (int left = random.nextInt(DirectReads.MOST_RANGES + 1); left > 0; left--) {
        ranges.add(
            new Range(
                random.nextInt(9) == 0 ? folder.resolve("missing") : file,
                random.nextInt(35_000),
                1 + random.nextInt(DirectReads.LONGEST_RANGE)));
      }
      List<byte[]> found = DirectReads.read(ranges);
      for (int i = 0; i < ranges.size(); i++) {
        int from = (int) ranges.get(i).offset();
        int to = from + ranges.get(i).length();
        boolean exists = ranges.get(i).file().equals(file) && to <= content.length;
        assertThat(found.get(i)).isEqualTo(exists ? Arrays.copyOfRange(content, from, to) : null);
      }
    }
  }
}
