package io.freshet.model.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HidingFieldsTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          serve: {from: rights.publish_at, until: deal.ends_at}
          groups:
            catalog: {fields: {title: text, views: long}}
            rights: {fields: {publish_at: timestamp, deal: keyword, note: text}}
            deal: {link: rights.deal, fields: {ends_at: timestamp, price: long}}
            network: {link: creator.network, fields: {banned: boolean}, hide_when: {banned: [true]}}
            creator: {link: credits.creator, fields: {name: text, network: keyword}}
            credits: {fields: {creator: keyword, role: keyword}}
            spam:
              derive: {from: [catalog.title], url: "http://localhost/"}
              fields: {verdict: keyword}
              hide_when: {verdict: [spam]}
            shelf: {fields: {shop: keyword}}
            shop: {link: shelf.shop, required: true, fields: {name: text}}
            stats: {fields: {likes: long}}
          """);

  @Test
  void valuesHideByHideWhenByServeAndByWhatLeadsToThem() {
    assertThat(
            CONFIGURATION.groups().stream()
                .flatMap(group ->
                    group.fields().stream()
                        .filter(field -> CONFIGURATION.hidingFields(group).contains(field.id()))
                        .map(field -> group.name() + "." + field.name())))
        .containsExactly(
            "catalog.title",
            "rights.publish_at",
            "rights.deal",
            "deal.ends_at",
            "network.banned",
            "creator.network",
            "credits.creator",
            "spam.verdict");
  }

  @Test
  void absencesHideInTheOwnerInRequiredGroupsAndInWhatLeadsToThem() {
    assertThat(
            CONFIGURATION.groups().stream()
                .filter(CONFIGURATION::absenceHides)
                .map(GroupSpec::name))
        .containsExactly("catalog", "shelf", "shop");
  }
}
