package io.freshet.sources.resolve;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.DerivationInputs;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.ChildrenJson;
import io.freshet.model.json.RecordWriter;
import io.freshet.staging.Staging;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** One input of a derived group. */
record Input(DerivationInputs all, GroupSpec group, FieldSpec field) {
  static List<Input> allOf(GroupSpec.Derivation derivation, Configuration configuration) {
    DerivationInputs all = new DerivationInputs(configuration, derivation);
    List<Input> inputs = new ArrayList<>();
    for (FieldRef from : derivation.from()) {
      GroupSpec holder = requireNonNull(configuration.group(from.group()));
      FieldSpec field =
          holder.fields().stream().filter(one -> one.id() == from.field()).findAny().orElseThrow();
      inputs.add(new Input(all, holder, field));
    }
    return inputs;
  }

  /** As it is stored. */
  @Nullable Object in(Staging.Debt debt) {
    return groupIn(debt).get(field.id());
  }

  /** Writes it as a get shows it, under the name that a service knows, if it has a value. */
  void write(JsonGenerator out, Staging.Debt debt) {
    Fields fields = groupIn(debt);
    Object value = fields.get(field.id());
    if (value == null) {
      return;
    }
    out.writeName(
        all.derivation().hasSeveralGroups() ? group.name() + "." + field.name() : field.name());
    if (!group.many()) {
      RecordWriter.writeValue(out, field, value);
    } else if (fields.get(ChildList.LEDGER) != null) {
      ChildrenJson.writeList(out, field, fields);
    } else {
      throw new InvalidInputException(
          "a shard that release 0.5.0 leads cannot say which child has which value");
    }
  }

  private Fields groupIn(Staging.Debt debt) {
    return all.unpack(requireNonNull(debt.inputs()), group.id());
  }
}
