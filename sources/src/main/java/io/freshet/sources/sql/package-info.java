/**
 * Connections to PostgreSQL and the reading of its values, shared by the change log connector and
 * SQL lookups. Values travel as the server's text, which is all that the change log offers, so a
 * row gives the same fields whichever way it came.
 *
 * <p>A {@link io.freshet.sources.sql.ReadOnlyLogin} also reaches MySQL and MariaDB, to check what
 * Debezium has sent of them.
 */
package io.freshet.sources.sql;
