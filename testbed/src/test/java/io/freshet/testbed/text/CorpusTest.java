package io.freshet.testbed.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CorpusTest {
  @TempDir Path folder;

  private Corpus read(String text, int items) throws IOException {
    return Corpus.read(Files.writeString(folder.resolve("text"), text), 1, items);
  }

  @Test
  void linesAreSplitAndRepeated() throws IOException {
    Corpus corpus = read("\uFEFFlib-z - Fast, small - and free\r\n\r\nvim\tAn editor\r\n", 3);
    assertThat(corpus.item(0).name()).isEqualTo("lib z");
    assertThat(corpus.item(0).summary()).isEqualTo("fast small and free");
    assertThat(corpus.item(1).summary()).isEqualTo("an editor");
    assertThat(corpus.item(2).name()).isEqualTo("lib z");
  }

  @Test
  void anAnswerHasEveryMatchOnceAndNothingElse() throws IOException {
    Corpus corpus = read("a - red\nb - blue\n", 4);
    Corpus.Question red = new Corpus.Question(List.of("red"), 0);
    assertThat(corpus.isAnswer(red, List.of(2, 0))).isTrue();
    assertThat(List.of(List.of(0), List.of(0, 0), List.of(0, 1), List.of(0, 4)))
        .noneMatch(hits -> corpus.isAnswer(red, hits));
    assertThat(corpus.isAnswer(new Corpus.Question(List.of("red"), 3000), List.of(0, 2))).isFalse();
  }

  @Test
  void aFileWithoutWordsIsRefused() {
    assertThatThrownBy(() -> read("\n---\n", 5)).isInstanceOf(InvalidInputException.class);
  }
}
