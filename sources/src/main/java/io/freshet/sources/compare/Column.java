package io.freshet.sources.compare;

/**
 * A table's column, and how a query reads it. Each piece of SQL has {@code %1$s} for its quoted
 * name.
 *
 * @param value gives the text that the spelling takes
 * @param key gives a text that stands for the value exactly
 * @param parameter turns a bound text of that kind into the value again
 */
record Column(String name, Spelling spelling, String value, String key, String parameter) {
  Column spelledAs(Spelling other) {
    return new Column(name, other, value, key, parameter);
  }
}
