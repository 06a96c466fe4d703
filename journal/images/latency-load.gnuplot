# Each row of latency-load.dat is one step of a rate search: operations/s, and p99 in milliseconds.
set terminal pngcairo size 900,480 font "sans,11"
set output "latency-load.png"
set title "market on 6 cores: every 8-second step of the alternating runs"
set xlabel "operations per second"
set ylabel "highest of search, write and get p99 (ms)"
set logscale xy
set xrange [400:25000]
set yrange [20:3000]
set xtics (500, 1000, 2000, 5000, 10000, 20000)
set ytics (20, 50, 100, 200, 500, 1000, 2000)
set grid
set key below
plot "latency-load.dat" index "opensearch" title "OpenSearch 3.5, tuned" pointtype 5 linecolor "#d55e00", \
  "" index "baseline" title "baseline" pointtype 9 linecolor "#888888", \
  "" index "wulan" title "Wulan Search" pointtype 7 linecolor "#0072b2", \
  100 title "100 ms bound" dashtype 2 linecolor "black"
