package wulan.rest.cat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;

/** Serves a {@link CatTable}: column selection, sorting, units, help, and text or JSON output. */
final class CatHandler<R> implements RestHandler {
  private record SelectedColumn<R>(String header, CatColumn<R> column) {}

  private final AdminContext context;
  private final CatTable<R> table;

  CatHandler(AdminContext context, CatTable<R> table) {
    this.context = context;
    this.table = table;
  }

  @Override
  public Action prepareAction(RestRequest request) {
    List<CatColumn<R>> columns = table.listColumns(request);
    List<SelectedColumn<R>> selected = selectColumns(columns, request.getList("h"));
    List<CatColumn<R>> usedColumns =
        new ArrayList<>(selected.stream().map(SelectedColumn::column).toList());
    Comparator<R> order = (_, _) -> 0;
    for (String key : new LinkedHashSet<>(request.getList("s"))) {
      CatColumn<R> column = requireColumn(columns, key.replaceFirst(":(asc|desc)$", ""));
      Comparator<R> ascending =
          (left, right) ->
              compareValues(column.extractor().apply(left), column.extractor().apply(right));
      order = order.thenComparing(key.endsWith(":desc") ? ascending.reversed() : ascending);
      usedColumns.add(column);
    }
    Comparator<R> rowOrder = order;
    boolean includeRemote = usedColumns.stream().anyMatch(CatColumn::remote);
    Function<List<R>, RestResponse> render = prepareRenderer(request, selected);
    CatTable.RowLoader<R> loader = table.prepareRows(request);
    Action action =
        context.prepareAction(
            request,
            table.isMasterRequired(),
            (state, callback) ->
                loader.loadRows(
                    state,
                    includeRemote,
                    AdminContext.continueWith(
                        callback,
                        rows ->
                            callback.onSuccess(
                                render.apply(rows.stream().sorted(rowOrder).toList())))));
    return request.getBoolean("help", false)
        ? callback -> callback.onSuccess(renderHelp(columns))
        : action;
  }

  @Override
  public boolean isTextByDefault() {
    return true;
  }

  private Function<List<R>, RestResponse> prepareRenderer(
      RestRequest request, List<SelectedColumn<R>> columns) {
    Map<Quantity.Kind, String> units = new EnumMap<>(Quantity.Kind.class);
    for (Quantity.Kind kind : Quantity.Kind.values()) {
      String unit = request.getString(kind.name().toLowerCase(Locale.ROOT));
      if (unit != null) {
        kind.getUnitAmount(unit);
        units.put(kind, unit);
      }
    }
    BiFunction<R, SelectedColumn<R>, @Nullable String> formatCell =
        (row, column) -> {
          Object value = column.column().extractor().apply(row);
          return value instanceof Quantity quantity
              ? quantity.formatQuantity(units.get(quantity.kind()))
              : Objects.toString(value, null);
        };
    boolean withHeader = request.getBoolean("v", false);
    String format = request.getString("format", "text");
    return switch (format) {
      case "json" ->
          rows ->
              RestResponse.ofJson(
                  200,
                  generator -> {
                    generator.writeStartArray();
                    for (R row : rows) {
                      generator.writeStartObject();
                      for (SelectedColumn<R> column : columns) {
                        generator.writeStringField(column.header(), formatCell.apply(row, column));
                      }
                      generator.writeEndObject();
                    }
                    generator.writeEndArray();
                  });
      case "text", "txt" ->
          rows -> {
            List<List<String>> lines = new ArrayList<>();
            if (withHeader) {
              lines.add(columns.stream().map(SelectedColumn::header).toList());
            }
            rows.forEach(
                row ->
                    lines.add(
                        columns.stream()
                            .map(column -> Objects.toString(formatCell.apply(row, column), ""))
                            .toList()));
            return renderText(
                lines,
                columns.stream().map(column -> column.column().rightAligned()).toList(),
                " ");
          };
      default ->
          throw WulanException.createIllegalArgument(
              "[format] must be text or json, but was [" + format + "]");
    };
  }

  private List<SelectedColumn<R>> selectColumns(List<CatColumn<R>> columns, List<String> headers) {
    List<SelectedColumn<R>> selected = new ArrayList<>();
    for (CatColumn<R> column : columns) {
      if (headers.isEmpty() && column.shownByDefault()) {
        selected.add(new SelectedColumn<>(column.getName(), column));
      }
    }
    for (String header : new LinkedHashSet<>(headers)) {
      if (Wildcards.isPattern(header)) {
        columns.stream()
            .filter(column -> Wildcards.matchesPattern(header, column.getName()))
            .forEach(column -> selected.add(new SelectedColumn<>(column.getName(), column)));
      } else {
        selected.add(new SelectedColumn<>(header, requireColumn(columns, header)));
      }
    }
    return selected.stream().distinct().toList();
  }

  private CatColumn<R> requireColumn(List<CatColumn<R>> columns, String name) {
    return columns.stream()
        .filter(column -> column.names().contains(name))
        .findFirst()
        .orElseThrow(
            () ->
                WulanException.createIllegalArgument(
                    "unsupported column [" + name + "]; ?help lists the columns"));
  }

  private RestResponse renderHelp(List<CatColumn<R>> columns) {
    return renderText(
        columns.stream()
            .map(
                column ->
                    List.of(
                        column.getName(),
                        String.join(",", column.names().subList(1, column.names().size())),
                        column.description()))
            .toList(),
        List.of(false, false, false),
        " | ");
  }

  private static RestResponse renderText(
      List<List<String>> lines, List<Boolean> rightAligned, String separator) {
    int[] widths = new int[rightAligned.size()];
    Arrays.setAll(
        widths, i -> lines.stream().mapToInt(line -> line.get(i).length()).max().orElse(0));
    StringBuilder text = new StringBuilder();
    for (List<String> line : lines) {
      for (int i = 0; i < widths.length; i++) {
        String cell = line.get(i).replace('\n', ' ');
        int padding = widths[i] - cell.length();
        boolean last = i == widths.length - 1;
        text.repeat(' ', rightAligned.get(i) ? padding : 0)
            .append(cell)
            .repeat(' ', rightAligned.get(i) || last ? 0 : padding)
            .append(last ? "\n" : separator);
      }
    }
    return RestResponse.ofText(200, text.toString());
  }

  private static int compareValues(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left != null, right != null);
    } else if (left instanceof Quantity first && right instanceof Quantity second) {
      return Long.compare(first.amount(), second.amount());
    } else if (left instanceof Number first && right instanceof Number second) {
      return Double.compare(first.doubleValue(), second.doubleValue());
    }
    return left.toString().compareTo(right.toString());
  }
}
