/**
 * The {@code import} command: a bulk job from files.
 *
 * <p>One thread reads rows into batches, and a few batches are under way at once. The job's record
 * in the cluster counts only the rows before the first unanswered batch, so a later run can go on
 * from there. Rows sent twice do no harm.
 */
package io.freshet.cli.bulk;
