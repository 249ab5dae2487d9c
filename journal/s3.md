# Backups and imports in S3

## The problem

`backup`, `restore` and `import` knew only paths. A backup of 900 million items does not fit the disk of the machine that runs the command, and exports lie in object stores.

## The interface

| Option | Verdict |
|---|---|
| Copy to a temporary folder, and run the old code | Not built: it needs the disk that is missing. |
| A `java.nio` file system for S3 | Not built. The backup rests on a rename, `fsync` and a file lock, none of which S3 has, so each would have been faked. |
| `Location`: list, read a range, write whole or not at all, delete, lock | Chosen. Both stores can keep these promises, and the rules for Delta, Spark and restore points exist once. |

## The client

AWS's SDK has the chain of credentials that users expect. With the JDK's HTTP client in place of its two own ones, it adds 10.2 MB to the package.
Its classes load only for an `s3://` URL.

- **Reads are ranges of 4 MB, three at a time.** An import waits behind live writes, and a server closes a connection that stands still. The SDK retries a range whose body breaks off, and cannot do that for a stream. Each range names the ETag.
- **Uploads carry Content-MD5,** and not the SDK's newer trailing checksums, which not every compatible server reads.
- **The region is never asked of the machine.** Amazon redirects to a bucket's region, so the default chain's wait for a metadata service gains nothing.
- **A part's ETag is in the manifest.** A run on a disk reads every file that it builds on, and in S3 each hourly run would have fetched the whole backup. A changed ETag, as after a copy to another bucket, falls back to the SHA-256.
- **The lock is a lease that is judged by watching it,** so no clocks are compared. Without a lock, one run's clean-up deletes the other's parts.
  A holder that is paused for 20 seconds between its last check and its clean-up can still do that. The next backup and any restore then name the missing part.

The tests run the real commands against SeaweedFS 4.18, with signatures checked and connections cut. Nothing was run against Amazon itself, and of the ways to get credentials only variables and a profile were tried.
