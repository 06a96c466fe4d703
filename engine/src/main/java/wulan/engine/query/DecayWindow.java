package wulan.engine.query;

import java.io.IOException;
import wulan.api.query.ScoreFunction;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.Workspace;

/** The inverse of a decay on a date or integer field. */
record DecayWindow(
    String field, double origin, double offset, double scale, ScoreFunction.Decay decay)
    implements ValueWindow {
  /** Covers the rounding of values and distances to doubles. */
  private static final double RELATIVE_MARGIN = 1e-9;

  @Override
  public void retainAtLeast(SegmentIndex index, DocSet docs, double minValue) throws IOException {
    Column column = index.findColumn(field);
    if (column == null) {
      return;
    }
    double value = Math.min(1, minValue);
    double scaledDistance =
        switch (decay.curve()) {
          case GAUSS -> Math.sqrt(Math.log(value) / Math.log(decay.decay()));
          case EXP -> Math.log(value) / Math.log(decay.decay());
          case LINEAR -> (1 - value) / (1 - decay.decay());
        };
    double distance = offset + scaledDistance * scale;
    distance += 1 + (distance + Math.abs(origin)) * RELATIVE_MARGIN;
    if (column.getDocCount() == index.getMaxDoc()) {
      column.retainRange(docs, (long) (origin - distance), (long) (origin + distance));
      return;
    }
    // A document without a value has no decay.
    DocSet tooFar = Workspace.getCurrent().acquireCopy(docs);
    column.retainPresent(tooFar);
    DocSet near = Workspace.getCurrent().acquireCopy(tooFar);
    column.retainRange(near, (long) (origin - distance), (long) (origin + distance));
    tooFar.subtractSet(near);
    docs.subtractSet(tooFar);
    Workspace.getCurrent().returnSet(near);
    Workspace.getCurrent().returnSet(tooFar);
  }
}
