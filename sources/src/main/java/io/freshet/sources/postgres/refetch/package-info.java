/** Pays a table's debts by reading their rows again. */
package io.freshet.sources.postgres.refetch;
