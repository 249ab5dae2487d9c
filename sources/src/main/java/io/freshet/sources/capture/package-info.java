/**
 * What Debezium captures of a database, and under which settings that is known to be right. Nothing
 * here reads a topic or keeps state: it judges a connector's settings and a database's catalog.
 */
package io.freshet.sources.capture;
