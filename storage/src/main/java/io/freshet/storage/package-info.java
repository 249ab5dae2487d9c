/**
 * Files outside the cluster, such as backups and imports, on a disk or in S3. {@link
 * io.freshet.storage.Location} is the whole interface. Every call may block, so none belongs on a
 * node's loop. The S3 client is loaded only when an {@code s3://} location is used.
 */
package io.freshet.storage;
