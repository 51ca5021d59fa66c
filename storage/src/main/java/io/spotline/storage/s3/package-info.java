/** The object store on an S3 endpoint: requests, retries, streams and multipart uploads. */
package io.spotline.storage.s3;
