package wulan.jobs;

import java.util.List;
import wulan.api.job.JobPosition;
import wulan.coordinator.document.JobWrite;

/**
 * The writes of one batch of a job.
 *
 * @param recordCount the source records that have a write, which the throttle charges
 * @param end the position up to which the batch covers its stream
 * @param complete whether the stream had no more to read
 */
record ItemBatch(List<JobWrite.Item> items, int recordCount, JobPosition end, boolean complete) {}
