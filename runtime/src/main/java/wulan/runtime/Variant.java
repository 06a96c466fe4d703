package wulan.runtime;
public final class Variant { public static int get() { return (int) ((System.currentTimeMillis() / 400 * 0x9E3779B97F4A7C15L >>> 40) % 6); } }
