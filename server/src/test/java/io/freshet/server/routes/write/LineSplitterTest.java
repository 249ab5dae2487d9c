package io.freshet.server.routes.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class LineSplitterTest {
  @Test
  void linesAreTheSameHoweverTheBytesAreCut() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      String text =
          random
              .ints(random.nextInt(40), 0, 4)
              .mapToObj(at -> List.of("\n", "a", "é", "日").get(at))
              .collect(Collectors.joining());
      byte[] bytes = text.getBytes(UTF_8);
      List<String> lines = new ArrayList<>();
      LineSplitter splitter =
          new LineSplitter(
              (line, offset, length) -> lines.add(new String(line, offset, length, UTF_8)));
      for (int from = 0, to; from < bytes.length; from = to) {
        to = Math.min(bytes.length, from + random.nextInt(9));
        splitter.accept(Arrays.copyOfRange(bytes, from, to));
      }
      splitter.finish();
      assertThat(lines).isEqualTo(text.lines().toList());
    }
  }
}
