/** Takes the log's changes to staging, and completes those that it gives only in part. */
package io.freshet.sources.postgres.log;
