package io.freshet.packing;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Fields;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VocabularyTest {
  private final Random random = new Random(38);

  @Test
  void wordsThatDifferInOneByteOrOnlyInLengthGetOneNumberEach() {
    WordCoder coder = new WordCoder(new Vocabulary(1 << 20, random));
    Set<String> met = new HashSet<>();
    for (int round = 0; round < 300; round++) {
      List<String> words = Stream.generate(this::word).limit(200).toList();
      met.addAll(words);
      Fields plain = Fields.of(String.join(" ", words));
      assertThat(coder.expand(coder.code(plain, true), plain.bytes().length)).isEqualTo(plain);
    }
    assertThat(coder.vocabulary().size() - 1).isBetween(met.size() * 9 / 10, met.size());
  }

  private String word() {
    char[] word = new char[random.nextInt(Vocabulary.LONGEST_WORD + 1)];
    if (word.length > 0) {
      word[random.nextInt(word.length)] = (char) random.nextInt(4);
    }
    return new String(word);
  }
}
