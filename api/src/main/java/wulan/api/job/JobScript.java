package wulan.api.job;

import wulan.api.script.Script;

/**
 * The script that the written shard's primary runs on each document of a job's batch.
 *
 * @param sourceIndex the name of the index that the job reads, which is {@code ctx._index}
 */
public record JobScript(Script script, String sourceIndex) {}
