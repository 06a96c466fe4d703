# The migration and feed guides lost values and events

**Found by** an independent tester, who followed the guides to the letter. Every step exited with 0.

| how it showed | cause | fix |
|---|---|---|
| "Starting a feed later" lost all values that `_source` excludes, and then deleted the only index that had them. | The copy and the comparison both read `_source`. | `compare_indices.py` refuses such a source, and the guide has its listings written from their origin. |
| The new mapping lacked `_source.excludes` and `_routing.required`. | elasticdump sends each root key in its own request, and ignores the errors of all but the last. Both keys are fixed after the first. | Step 1 sends the mapping in one request. |
| After partitions were added as the guide advised, 100 of 200 deletes were refused as old. | The new index got the old partitions' high offsets too. | The guide prescribes a new topic. |
| An event at offset 0 lost against the copy at version 0. | `external` needs a higher version. | The guide starts each partition with an unused record. |

**Cost.** The comparison reads the source's mapping, and needs `--ignore-hidden` for such an index.

**Test.** `test_filtered_source_keeps_its_mapping_and_is_not_repaired` shows the first two. The last two are rules for Kafka, which the project does not run.
