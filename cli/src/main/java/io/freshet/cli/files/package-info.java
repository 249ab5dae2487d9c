/**
 * Reads CSV, JSON Lines and Parquet files as people save them.
 *
 * <p>A {@link io.freshet.cli.files.Table} gives a file's cells as they are. {@link
 * io.freshet.cli.files.TypedRows} finds the wanted columns among them, and turns each cell into its
 * field's type. A row that cannot be read is reported and skipped. A value that could mean two
 * things stops the file, with the flag that settles it: nothing is guessed. One thread reads.
 */
package io.freshet.cli.files;
