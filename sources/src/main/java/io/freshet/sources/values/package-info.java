/**
 * Turns other systems' values into fields' values, by the table in {@code docs/reference/types.md}.
 *
 * <p>Each way in only says what it has read, as a {@link io.freshet.sources.values.ColumnValue}.
 * {@link io.freshet.sources.values.ConversionTable} alone decides what a field gets of that.
 * Nothing here has state, so any thread may use it.
 */
package io.freshet.sources.values;
