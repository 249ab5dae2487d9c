package io.freshet.search.query;

import static io.freshet.search.query.TestCluster.ids;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.TextLists;
import io.freshet.model.json.Json;
import io.freshet.search.index.text.Token;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A word is found however it is written, and is not taken for another. Each title is its id. */
class SpellingsTest {
  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(1, folder, 1, 1, 1);
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void tagsBesideAnUnspacedScriptAreFoundByTheirWords() {
    titles("感想#ネタバレ", "#PR#広告", "大阪城", "#大学");
    assertThat(ids(cluster.search("{'without':'#ネタバレ #PR'}"))).containsOnly("大阪城", "#大学");
    assertThat(ids(cluster.search("{'q':'#大阪','match':'any'}"))).containsOnly("大阪城");
  }

  @Test
  void anUnwantedWordKeepsItsSymbolsBesideAnUnspacedScript() {
    titles("C++入門", "C#入門", "C入門", "C++을", "初めての.NET", "初めてのNET");
    assertThat(leftOut("C++")).containsOnly("C++入門", "C++을");
    assertThat(leftOut("C++入門")).containsOnly("C++入門");
    assertThat(leftOut("\"C#入門\"")).containsOnly("C#入門");
    assertThat(leftOut("C入門")).containsOnly("C++入門", "C#入門", "C入門");
    assertThat(leftOut(".NET")).containsOnly("初めての.NET");
    assertThat(leftOut("初めての.NET")).containsOnly("初めての.NET");
    assertThat(found("C++入門")).hasSize(3).startsWith("C++入門");
  }

  @Test
  void anUnwantedWordStaysJoinedBesideAnUnspacedScript() {
    titles("Wi-Fi入門", "wifi入門", "wi fi入門", "Wi-Fi設定");
    assertThat(leftOut("Wi-Fi入門")).containsOnly("Wi-Fi入門", "wifi入門");
    assertThat(leftOut("wifi入門")).containsOnly("Wi-Fi入門", "wifi入門");
  }

  @Test
  void anUnwantedTagInAnUnspacedScriptNeedsItsSymbol() {
    titles("#猫", "猫", "#猫舌", "猫舌", "私は＃猫舌");
    assertThat(leftOut("#猫")).containsOnly("#猫", "#猫舌", "私は＃猫舌");
    assertThat(leftOut("＃猫舌")).containsOnly("#猫舌", "私は＃猫舌");
    assertThat(leftOut("猫舌")).containsOnly("#猫舌", "猫舌", "私は＃猫舌");
    assertThat(found("#猫舌")).containsOnly("#猫舌", "猫舌", "私は＃猫舌");
  }

  @Test
  void anUnwantedWordHasItsSymbolWhateverStandsBeforeIt() {
    titles("#new#ad", "wow!#ad", "感想#ad", "＃ad", "an ad", "US$5", "5", "#C++", "ASP.NET", "net");
    assertThat(leftOut("#ad")).containsOnly("#new#ad", "wow!#ad", "感想#ad", "＃ad");
    assertThat(leftOut("＃ad")).isEqualTo(leftOut("#ad"));
    assertThat(leftOut("$5 C++ .NET")).containsOnly("US$5", "#C++", "ASP.NET");
  }

  @Test
  void anUnwantedWordWithASharpSignLeavesOutItsOwnText() {
    titles("F♯短調のソナタ", "F短調のソナタ");
    assertThat(leftOut("F♯短調")).containsOnly("F♯短調のソナタ");
    assertThat(leftOut("\"F♯短調\"")).containsOnly("F♯短調のソナタ");
  }

  @Test
  void anUnwantedWordKeepsItsSymbolBeforeAPossessive() {
    titles("@bob's video", "ASP.NET’s future", "Bob's net");
    assertThat(leftOut("@bob .NET")).containsOnly("@bob's video", "ASP.NET’s future");
  }

  @Test
  void unwantedJoinedWordsNeedTheirSymbol() {
    List<String> mentions = List.of("@john_doe live", "@johndoe live", "hi,@john_doe_fans live");
    List<String> others = List.of("John-Doe live", "johndoe live", "@john doe", "@john_does");
    titles(Stream.concat(mentions.stream(), others.stream()).toArray(String[]::new));
    assertThat(leftOut("@john_doe")).containsExactlyInAnyOrderElementsOf(mentions);
    assertThat(leftOut("\"@john_doe live\"")).containsOnly("@john_doe live", "@johndoe live");
  }

  @Test
  void unwantedJoinedWordsAreFoundBeforeAPossessive() {
    titles("@john_doe's video", "@the_real_bob’s", "wi-fi's range", "John-Doe's", "@john_does");
    assertThat(leftOut("@john_doe @the_real_bob wi-fi"))
        .containsOnly("@john_doe's video", "@the_real_bob’s", "wi-fi's range");
  }

  @Test
  void unwantedJoinedWordsNeedTheirLastSymbol() {
    titles("C/C++ guide", "CC guide", "C/C guide", "ISO-C/C++ guide", "C/C++入門", "CC入門");
    assertThat(leftOut("C/C++")).containsOnly("C/C++ guide", "ISO-C/C++ guide", "C/C++入門");
    assertThat(leftOut("\"C/C++ guide\"")).containsOnly("C/C++ guide", "ISO-C/C++ guide");
    assertThat(leftOut("C/C++入門")).containsOnly("C/C++入門");
  }

  @Test
  void threeUnwantedJoinedWordsNeedTheirSymbolsAmongMoreOfThem() {
    titles("#a-b-c-d", "a-b-c-d", "感想#a-b-c", "感想a-b-c", "w-x-y-z++", "w-x-y-z");
    assertThat(leftOut("#a-b-c x-y-z++")).containsOnly("#a-b-c-d", "感想#a-b-c", "w-x-y-z++");
    assertThat(leftOut("感想#a-b-c")).containsOnly("感想#a-b-c");
  }

  @Test
  void anyUnwantedTextLeavesOutTheItemThatHasIt() {
    String[] pieces = "ab c de 7 猫 舌 _ - . / # @ $ ++ + ♯ 's ( , ab- de_".split(" ", -1);
    Random random = new Random(1);
    Set<String> texts = new TreeSet<>();
    while (texts.size() < 600) {
      String text = random.ints(7, 0, pieces.length).mapToObj(i -> pieces[i]).collect(joining());
      if (!Token.allOf(text).isEmpty()) {
        texts.add(text);
      }
    }
    titles(texts.toArray(String[]::new));
    for (String text : texts) {
      ObjectNode request = Json.MAPPER.createObjectNode();
      request.putObject("filter").put("id", text);
      assertThat(ids(cluster.search(cluster.gateway(), request))).containsOnly(text);
      for (String without : List.of(text, '"' + text + '"')) {
        request.put("without", without);
        assertThat(ids(cluster.search(cluster.gateway(), request))).as(without).isEmpty();
      }
    }
  }

  @Test
  void unwantedJoinedWordsAreFoundAmongMoreOfThem() {
    titles(
        "www.example.co.jp",
        "example.co.jp/a",
        "example co jp",
        "exampleco cojp",
        "www.example.co.jpへ");
    assertThat(leftOut("example.co.jp"))
        .containsOnly("www.example.co.jp", "example.co.jp/a", "www.example.co.jpへ");
    assertThat(leftOut("example.co.jpへ")).containsOnly("www.example.co.jpへ");
  }

  @Test
  void aWordIsFoundWithItsHyphenOrWithout() {
    titles("E-Mail tips", "email rules", "mail order", "an e-mail-only offer");
    for (String q : List.of("email", "e-mail", "E‑MAIL")) {
      assertThat(found(q)).containsOnly("E-Mail tips", "email rules", "an e-mail-only offer");
    }
    assertThat(found("\"e-mail rules\"")).containsExactly("email rules");
    assertThat(found("\"e mail tips\"")).containsExactly("E-Mail tips");
    assertThat(ids(cluster.search("{'q':'e-ma','prefix':true}"))).hasSize(3);
    assertThat(ids(cluster.search("{'without':'e-mail'}"))).containsExactly("mail order");
  }

  @Test
  void aWordIsFoundWithItsApostropheOrWithout() {
    titles("Can’t stop", "cant wait", "Ada's engine", "Ada Lovelace", "d'Artagnan", "the 90's");
    assertThat(found("cant")).containsOnly("Can’t stop", "cant wait");
    assertThat(found("can't")).containsOnly("Can’t stop", "cant wait");
    assertThat(found("\"cant stop\"")).containsExactly("Can’t stop");
    assertThat(found("ada")).containsOnly("Ada's engine", "Ada Lovelace");
    assertThat(found("ada’s")).containsExactly("Ada's engine", "Ada Lovelace");
    assertThat(found("\"ada engine\"")).containsExactly("Ada's engine");
    assertThat(found("dartagnan artagnan")).containsExactly("d'Artagnan");
    assertThat(found("90s")).containsExactly("the 90's");
  }

  @Test
  void wordsBetweenPunctuationAreFound() {
    titles("tax_return_final.pdf", "Vue.js basics", "Howto:Knit", "js in vue");
    assertThat(found("return")).containsExactly("tax_return_final.pdf");
    assertThat(found("knit")).containsExactly("Howto:Knit");
    assertThat(found("vuejs")).containsExactly("Vue.js basics");
    assertThat(found("vue.js")).containsExactly("Vue.js basics", "js in vue");
    assertThat(
            cluster.search("{'q':'return','highlight':'catalog.title'}").findValuesAsString("text"))
        .containsExactly("tax_", "return", "_final.pdf");
  }

  @Test
  void aSymbolThatMakesAnotherNameRanksThatFirst() {
    titles("F# for the busy", "F++ for the busy", "grade F", ".NET for the busy", "net gains");
    assertThat(found("f#")).hasSize(3).startsWith("F# for the busy");
    assertThat(found("f++")).hasSize(3).startsWith("F++ for the busy");
    assertThat(found(".net")).containsExactly(".NET for the busy", "net gains");
    assertThat(found("f")).hasSize(3);
  }

  @Test
  void anEmojiIsFoundInAnySkinTone() {
    titles("hello 👋🏿", "bye 👋", "👩🏻‍🚀 crew");
    assertThat(found("👋")).containsOnly("hello 👋🏿", "bye 👋");
    assertThat(found("👋🏼")).containsOnly("hello 👋🏿", "bye 👋");
    assertThat(found("👩‍🚀")).containsExactly("👩🏻‍🚀 crew");
  }

  @Test
  void marksThatMakeAnotherWordCount() {
    String[] words = {"かき", "かぎ", "ビル", "ビール", "ピル", "ไม่", "ไม้", "कर्म", "करम", "мой", "мои"};
    titles(words);
    for (String word : words) {
      assertThat(found(word)).containsExactly(word);
    }
    assertThat(found("かき\u3099")).containsExactly("かぎ");
    assertThat(found("ﾋﾟﾙ")).containsExactly("ピル");
  }

  @Test
  void anUnwantedWordOfAnUnspacedScriptLeavesOutOnlyTheItemsThatHaveIt() {
    titles("ネタバレあり", "バレエ教室", "タバコの害", "ネタとタバコとバレエ", "스포일러", "스포츠", "보일러");
    cluster.commit(List.of(cluster.record("no phrases", Map.of("catalog.body", "ネタバレ注意"))));
    assertThat(ids(cluster.search("{'without':'ネタバレ 스포일러'}")))
        .containsOnly("バレエ教室", "タバコの害", "ネタとタバコとバレエ", "스포츠", "보일러");
  }

  @Test
  void anUnwantedWordMayMixScriptsAndDigits() {
    titles("第3話 感想", "第5回", "話し方", "3 cats", "白いTシャツ", "T rex", "ワイシャツ", "ข้าวผัด", "ข้าว", "注意");
    assertThat(ids(cluster.search("{'without':'第3話 Tシャツ、cats ข้าวผัด ネタバレ・注意'}")))
        .containsOnly("第5回", "話し方", "T rex", "ワイシャツ", "ข้าว", "注意");
  }

  @Test
  void anUnwantedWordWithASymbolLeavesItsBareWordIn() {
    for (String title : List.of("C++ tutorials", "C tutorials", "C# basics", ".NET", "nets")) {
      cluster.commit(List.of(cluster.record(title, Map.of("story.english", title))));
    }
    assertThat(ids(cluster.search("{'without':'C++ .net'}")))
        .containsOnly("C tutorials", "C# basics", "nets");
    assertThat(ids(cluster.search("{'without':'`C++ tutorial` basic'}")))
        .containsOnly("C tutorials", ".NET", "nets");
  }

  @Test
  void aPhraseFindsJoinedPartsWithAnotherEndingAndInAnyNumber() {
    titles("the a-b-c-d-e-f-g-h-i-j song", "abcdefghij long song");
    cluster.commit(
        List.of(
            cluster.record("joined", Map.of("story.english", "my e-mails arrive")),
            cluster.record("apart", Map.of("story.english", "emails never arrive"))));
    assertThat(found("\"email arrive\"")).containsExactly("joined");
    assertThat(found("\"abcdefghij song\"")).containsExactly("the a-b-c-d-e-f-g-h-i-j song");
  }

  @Test
  void aWordWhoseEndWasCutOffIsNotCompleted() {
    titles("C++ tutorial", "C basics", "car repair", "Italy trip", "it works", "sourdough");
    assertThat(completed("C++")).containsOnly("C++ tutorial", "C basics");
    assertThat(completed("it's")).containsOnly("it works");
    assertThat(completed("#sour")).containsOnly("sourdough");
  }

  @Test
  void aWordInHalfWidthOrDecomposedIsSearchedWhole() {
    titles("スポーツ", "ガラス", "한국어", "한강", "ﾊﾞｲｸの店");
    assertThat(found("ｽﾎﾟｰﾂ")).containsExactly("スポーツ");
    assertThat(found("\"スホ\u309Aーツ\"")).containsExactly("スポーツ");
    assertThat(found(Normalizer.normalize("한국어", Normalizer.Form.NFD))).containsExactly("한국어");
    assertThat(cluster.search("{'q':'イク','highlight':'catalog.title'}").findValuesAsString("text"))
        .containsExactly("ﾊﾞ", "ｲｸ", "の店");
  }

  @Test
  void anItemIsFoundAfterEveryKeyOfItsTitle() {
    String[] titles = {"don't stop", "O'Brien", "python 3.14", "1,000 ways", "เชียงใหม่"};
    titles(titles);
    titles("sourdough");
    for (String title : titles) {
      for (int keys = 1; keys <= title.length(); keys++) {
        assertThat(completed(title.substring(0, keys)))
            .as(title.substring(0, keys))
            .contains(title);
      }
    }
    assertThat(completed("#sour")).containsExactly("sourdough");
    assertThat(completed("sour. ")).isEmpty();
  }

  @Test
  void aPhraseFindsAWordThatIsWrittenInJoinedParts() {
    titles(
        "my Wi-Fi setup guide",
        "my wi fi setup",
        "my wifi fast setup",
        "mother-in-law suite",
        "東京と大阪");
    cluster.commit(
        List.of(
            cluster.record("two fields", Map.of("catalog.title", "Wi-Fi", "catalog.body", "setup")),
            cluster.record("stemmed", Map.of("story.english", "Wi-Fi routers"))));
    assertThat(found("\"wifi setup\"")).containsExactly("my Wi-Fi setup guide");
    assertThat(found("\"my wifi setup guide\"")).containsExactly("my Wi-Fi setup guide");
    assertThat(found("\"motherinlaw suite\"")).containsExactly("mother-in-law suite");
    assertThat(found("\"wifi router\"")).containsExactly("stemmed");
    assertThat(found("\"wi setup\"")).isEmpty();
    assertThat(found("\"東京 大阪\"")).isEmpty();
    assertThat(
            cluster
                .search("{'q':'`wifi setup`','highlight':'catalog.title'}")
                .findValuesAsString("text"))
        .containsExactly("my ", "Wi-Fi setup", " guide");
  }

  @Test
  void aTextWithNoWordMatchesNothingButLeavesTheVectorItsNeighbours() {
    cluster.commit(List.of(cluster.record("near", Map.of("embedding.vector", new float[] {1, 0}))));
    assertThat(found("€ ?")).isEmpty();
    JsonNode reply =
        cluster.search(
            "{'q':'€ ?','vector':{'field':'embedding.vector','values':[1,1]},'count':true,'boost':{'counts.views':{'max':9}}}");
    assertThat(ids(reply)).containsExactly("near");
    assertThat(reply.get("total").asInt()).isEqualTo(1);
  }

  @Test
  void aSignThatStandsForLettersIsFoundAsThoseAndHidesNoWord() {
    titles("H₂O", "H2O", "Acme™ anvil", "20 m²", "20 m³", "葛\uDB40\uDD00飾区", "น้ำตาลทำงาน");
    assertThat(found("h2o")).containsOnly("H₂O", "H2O").isEqualTo(found("H₂O"));
    assertThat(found("\"acme anvil\"")).containsOnly("Acme™ anvil").isEqualTo(found("acme™"));
    assertThat(found("m2")).containsOnly("20 m²").isEqualTo(found("㎡"));
    assertThat(found("葛飾区")).hasSize(1);
    assertThat(found("ทำงาน")).hasSize(1);
  }

  @Test
  void theMembersOfAListOfNumbersAreWordsButTheDigitsOfANumberAreNot() {
    titles("in 38,40,42", "in 38, 40, 42", "K46,K90,320", "55;77031", "backup.2024.7z");
    titles("3.40", "2,40 kg", "1,320.50", "1.5,2.5");
    for (String q : List.of("40", "38,40,42", "\"40 42\"")) {
      assertThat(found(q)).as(q).containsOnly("in 38,40,42", "in 38, 40, 42");
    }
    assertThat(completed("38,4")).containsOnly("in 38,40,42");
    assertThat(found("k90")).containsOnly("K46,K90,320").isEqualTo(found("320"));
    assertThat(found("77031")).containsOnly("55;77031");
    assertThat(found("7z")).containsOnly("backup.2024.7z");
    assertThat(found("2.5")).containsOnly("1.5,2.5");
  }

  @Test
  void aLongNumberIsFoundWithItsSeparatorsOrWithout() {
    titles("1,000 ways", "1000 ways", "978-3-16-148410-0", "9783161484100", "2-3 days");
    assertThat(found("1000")).hasSize(2).hasSameElementsAs(found("1,000"));
    assertThat(found("9783161484100")).hasSize(2).hasSameElementsAs(found("978-3-16-148410-0"));
    assertThat(leftOut("978-3-16-148410-0")).containsOnly("978-3-16-148410-0", "9783161484100");
    assertThat(found("23")).isEmpty();
  }

  @Test
  void anyDoubleQuotesMakeAPhraseButInchMarksDoNot() {
    titles("red wine glass", "wine glass, red", "oak 8\" x 10\" frame");
    for (String quotes : List.of("“”", "„“", "””", "«»", "»«", "＂＂", "\"”")) {
      String phrase = quotes.charAt(0) + "red wine" + quotes.charAt(1);
      assertThat(found(phrase)).containsOnly("red wine glass").isEqualTo(leftOut(phrase));
    }
    assertThat(found("8\" oak frame 10\"")).hasSize(1).isEqualTo(found("8” oak frame 10”"));
  }

  @Test
  void noPhraseSpansTwoElementsOfAList() {
    String list = TextLists.join(List.of("dark red", "wine glass", "東京", "大阪"));
    titles(list, "red, wine");
    assertThat(found("\"red wine\"")).containsOnly("red, wine").isEqualTo(leftOut("\"red wine\""));
    assertThat(found("\"東京 大阪\"")).isEmpty();
    assertThat(found("\"dark red\" \"wine glass\"")).containsOnly(list);
  }

  @Test
  void aPhraseIsFoundWhereNoSearchedFieldAllowsPhrases() {
    for (String body : List.of("red wine", "wine red")) {
      cluster.commit(List.of(cluster.record(body, Map.of("catalog.body", body))));
    }
    assertThat(ids(cluster.search("{'q':'`red wine`','search_in':['catalog.body']}")))
        .containsOnly("red wine");
  }

  private List<String> completed(String q) {
    JsonNode request = Json.MAPPER.createObjectNode().put("q", q).put("prefix", true);
    return ids(cluster.search(cluster.gateway(), request));
  }

  private void titles(String... titles) {
    cluster.commit(Stream.of(titles).map(title -> cluster.titled(title, title)).toList());
  }

  private List<String> leftOut(String without) {
    JsonNode request = Json.MAPPER.createObjectNode().put("without", without);
    List<String> kept = ids(cluster.search(cluster.gateway(), request));
    return found("").stream().filter(id -> !kept.contains(id)).toList();
  }

  private List<String> found(String q) {
    JsonNode request = Json.MAPPER.createObjectNode().put("q", q);
    return ids(cluster.search(cluster.gateway(), request));
  }
}
