/** Which ids and keywords are staged in lower case, because their columns ignore case. */
package io.freshet.sources.postgres.spelling;
