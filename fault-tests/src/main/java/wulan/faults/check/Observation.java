package wulan.faults.check;

import wulan.faults.history.Call;
import wulan.faults.history.Document;

/** A document that a get or a search returned. */
record Observation(Call call, Document document) {}
