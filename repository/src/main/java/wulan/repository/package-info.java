/** The blob stores of snapshot repositories, on a file system and on S3. */
package wulan.repository;
