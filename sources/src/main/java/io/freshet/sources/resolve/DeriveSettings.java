package io.freshet.sources.resolve;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Fields;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Setting;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.JsonPath;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Settings;
import io.freshet.sources.support.Statements;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A group's {@code derive} block. */
public final class DeriveSettings {
  final GroupSpec group;
  final GroupSpec.Derivation derivation;
  final Endpoint.Limits limits;
  final Function<Secrets, Endpoint.Transport<Staging.Debt, Fields>> transport;

  /**
   * @throws InvalidInputException naming the cause and the place
   */
  public DeriveSettings(
      Setting block, GroupSpec group, Configuration configuration, BooleanSupplier isSince07) {
    this.group = group;
    derivation = requireNonNull(group.derive());
    List<Input> inputs = Input.allOf(derivation, configuration);
    if (block.get("builtin").isGiven()) {
      block.allowOnly("from", "model", "builtin");
      Tokenizer tokenizer = tokenizer(block, inputs, group);
      limits = new Endpoint.Limits(256, 1);
      transport = _ -> tokenizer;
      return;
    }
    block.allowOnly(
        "from",
        "model",
        "builtin",
        "url",
        "headers",
        "ca_file",
        "paths",
        "batch_size",
        "concurrency",
        "timeout_ms");
    if (!block.get("url").isGiven()) {
      throw block.error("needs the url of a service, or builtin: tokens");
    }
    if (block.get("url").text().contains(HttpService.ID)) {
      throw block.get("url").error("cannot have {id}: a derivation posts many items at once");
    }
    Duration timeout =
        Duration.ofMillis(Settings.integer(block.get("timeout_ms"), 1, 60_000, 10_000));
    HttpService.Address address = HttpService.Address.read(block.get("url"), block, timeout);
    Setting paths =
        Settings.optionalBlock(
            block.get("paths"), "items", "id", "fields", "ignore", Statements.ABSENT_IS_NULL);
    HttpDeriver.Exchange exchange =
        new HttpDeriver.Exchange(
            derivation.model(),
            inputs,
            JsonPath.read(paths.get("items"), "items"),
            JsonMapping.read(
                paths, group, Statements.read(paths, configuration, group, isSince07)));
    limits =
        new Endpoint.Limits(
            Settings.integer(block.get("batch_size"), 1, 10_000, 128),
            Settings.integer(block.get("concurrency"), 1, 1024, 4));
    transport = secrets -> new HttpDeriver(new HttpService(address, secrets), exchange);
  }

  private static Tokenizer tokenizer(Setting block, List<Input> inputs, GroupSpec group) {
    block.get("builtin").oneOf("derivation", List.of("tokens"));
    if (group.fields().size() != 1 || group.fields().getFirst().type() != FieldType.KEYWORD) {
      throw block.get("builtin").error("tokens needs a group with one field, of type keyword");
    }
    for (FieldSpec input : inputs.stream().map(Input::field).toList()) {
      if (input.type() != FieldType.TEXT && input.type() != FieldType.KEYWORD) {
        throw block.get("from").error(input.name() + " is neither text nor keyword");
      }
    }
    return new Tokenizer(inputs, group.fields().getFirst());
  }
}
