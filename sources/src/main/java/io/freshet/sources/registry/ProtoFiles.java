package io.freshet.sources.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CaseFormat;
import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto.Label;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoType;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import io.freshet.model.InvalidInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes descriptors of {@code .proto} texts, for which protobuf-java has no parser. It keeps only
 * what reading needs, so an import that only declares options may be missing.
 */
final class ProtoFiles {
  private static final Pattern WELL_KNOWN = Pattern.compile("(google|confluent)(/\\w+)+\\.proto");

  private final Map<String, String> references;

  /** Null for a file that is missing, or is being linked. */
  private final Map<String, @Nullable FileDescriptor> linked = new HashMap<>();

  private ProtoFiles(Map<String, String> references) {
    this.references = references;
  }

  /**
   * @param references the texts of imported files, by their names
   */
  static FileDescriptor link(String text, Map<String, String> references) {
    return new ProtoFiles(references).link("schema", text);
  }

  /** Whether the text said {@code map<K, V>}. */
  static boolean isDeclaredMap(FieldDescriptor field) {
    return field.getMessageType().getName().endsWith(field.getNumber() + "Entry");
  }

  private FileDescriptor link(String name, String text) {
    ProtoFileElement parsed = ProtoParser.Companion.parse(Location.get(name), text);
    FileDescriptorProto.Builder file =
        FileDescriptorProto.newBuilder()
            .setName(name)
            .setSyntax(parsed.getSyntax() == Syntax.PROTO_3 ? "proto3" : "proto2");
    if (parsed.getPackageName() != null) {
      file.setPackage(parsed.getPackageName());
    }
    List<FileDescriptor> imports = new ArrayList<>();
    for (String path :
        Iterables.concat(parsed.getImports(), parsed.getPublicImports(), parsed.getWeakImports())) {
      FileDescriptor imported = imported(path);
      if (imported != null) {
        if (parsed.getPublicImports().contains(path)) {
          file.addPublicDependency(imports.size());
        }
        file.addDependency(path);
        imports.add(imported);
      }
    }
    DescriptorProto.Builder top = withTypes(parsed.getTypes());
    file.addAllMessageType(top.getNestedTypeList()).addAllEnumType(top.getEnumTypeList());
    try {
      return FileDescriptor.buildFrom(file.build(), imports.toArray(FileDescriptor[]::new));
    } catch (DescriptorValidationException e) {
      throw new InvalidInputException(String.valueOf(e.getMessage()));
    }
  }

  private @Nullable FileDescriptor imported(String path) {
    if (!linked.containsKey(path)) {
      linked.put(path, null);
      String text = references.containsKey(path) ? references.get(path) : wellKnown(path);
      linked.put(path, text == null ? null : link(path, text));
    }
    return linked.get(path);
  }

  /**
   * Google's come with its libraries. Confluent's client for Python spells their folder otherwise.
   */
  private static @Nullable String wellKnown(String path) {
    URL file =
        WELL_KNOWN.matcher(path).matches()
            ? ProtoFiles.class.getResource(
                path.startsWith("google") ? "/" + path : path.replace("/types/", "/type/"))
            : null;
    try {
      return file == null ? null : Resources.toString(file, UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static DescriptorProto.Builder withTypes(List<TypeElement> types) {
    DescriptorProto.Builder scope = DescriptorProto.newBuilder();
    for (TypeElement type : types) {
      if (type instanceof MessageElement message) {
        scope.addNestedType(message(message));
      } else if (type instanceof EnumElement labels) {
        EnumDescriptorProto.Builder added = scope.addEnumTypeBuilder().setName(labels.getName());
        labels
            .getConstants()
            .forEach(label ->
                added.addValueBuilder().setName(label.getName()).setNumber(label.getTag()));
      }
    }
    return scope;
  }

  private static DescriptorProto.Builder message(MessageElement parsed) {
    if (!parsed.getGroups().isEmpty()) {
      throw new InvalidInputException(parsed.getName() + " has a group");
    }
    DescriptorProto.Builder message = withTypes(parsed.getNestedTypes()).setName(parsed.getName());
    for (OneOfElement choice : parsed.getOneOfs()) {
      int index = addChoice(message, choice.getName());
      choice.getFields().forEach(field -> addField(message, field).setOneofIndex(index));
    }
    for (FieldElement field : parsed.getFields()) {
      FieldDescriptorProto.Builder added = addField(message, field);
      if (field.getLabel() == Field.Label.OPTIONAL) {
        // In either syntax, a choice of one tells an absent value from a zero.
        added.setOneofIndex(addChoice(message, "_optional_" + field.getName()));
      }
    }
    return message;
  }

  private static int addChoice(DescriptorProto.Builder message, String name) {
    message.addOneofDeclBuilder().setName(name);
    return message.getOneofDeclCount() - 1;
  }

  private static FieldDescriptorProto.Builder addField(
      DescriptorProto.Builder message, FieldElement parsed) {
    ProtoType type = ProtoType.get(parsed.getType());
    boolean isRepeated = type.isMap() || parsed.getLabel() == Field.Label.REPEATED;
    if (type.isMap()) {
      String name = CaseFormat.LOWER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, parsed.getName());
      DescriptorProto.Builder entry =
          message.addNestedTypeBuilder().setName(name + parsed.getTag() + "Entry");
      addField(entry, "key", 1, requireNonNull(type.getKeyType()));
      addField(entry, "value", 2, requireNonNull(type.getValueType()));
      type = ProtoType.get(entry.getName());
    }
    FieldDescriptorProto.Builder field = addField(message, parsed.getName(), parsed.getTag(), type);
    if (parsed.getDefaultValue() != null) {
      field.setDefaultValue(parsed.getDefaultValue());
    }
    return isRepeated ? field.setLabel(Label.LABEL_REPEATED) : field;
  }

  private static FieldDescriptorProto.Builder addField(
      DescriptorProto.Builder message, String name, int number, ProtoType type) {
    FieldDescriptorProto.Builder field =
        message.addFieldBuilder().setName(name).setNumber(number).setLabel(Label.LABEL_OPTIONAL);
    return type.isScalar()
        ? field.setType(
            FieldDescriptorProto.Type.valueOf("TYPE_" + type.toString().toUpperCase(Locale.ROOT)))
        : field.setTypeName(type.toString());
  }
}
