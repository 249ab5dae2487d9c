package io.freshet.cli.files;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class WrittenListsTest {
  @Test
  void userWhoHasListsIsNotToldToTurnThemOff() {
    WrittenLists piped = new WrittenLists("|");
    piped.endSample();

    assertThatThrownBy(() -> piped.read("{3F2504E0-4F89}", "guid"))
        .hasMessageContaining("JSON Lines")
        .hasMessageNotContaining("--list-separator ''");
  }
}
