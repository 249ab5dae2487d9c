/**
 * A backup's rows: blocks of cells, in the encoding that staging stores.
 *
 * <p>A block begins with the names of its groups and fields, so it restores by itself, and under
 * any ids. Each object is for one thread.
 */
package io.freshet.model.saved;
