package wulan.bench.workload;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The categories and cities of the generated site, each in order of popularity. */
final class Catalog {
  record Category(String name, long medianPrice, List<String> nouns) {
    Category(String name, long medianPrice, String nouns) {
      this(name, medianPrice, List.of(nouns.split(" ")));
    }

    String sampleNoun(RandomGenerator random) {
      return nouns.get(Math.min(random.nextInt(nouns.size()), random.nextInt(nouns.size())));
    }
  }

  record City(String name, String province, double latitude, double longitude) {}

  private static final List<Category> CATEGORIES =
      List.of(
          new Category("handphone", 2_500_000, "samsung iphone xiaomi oppo vivo realme"),
          new Category("motor", 14_000_000, "honda yamaha vario beat nmax vespa"),
          new Category("mobil", 140_000_000, "toyota avanza daihatsu suzuki innova brio"),
          new Category("rumah", 650_000_000, "rumah kontrakan ruko apartemen villa"),
          new Category("fashion", 200_000, "sepatu jaket batik kemeja gamis tas"),
          new Category("elektronik", 1_500_000, "kulkas televisi speaker kipas dispenser"),
          new Category("komputer", 5_000_000, "laptop asus lenovo monitor printer"),
          new Category("mebel", 1_200_000, "lemari meja kursi sofa kasur"),
          new Category("sepeda", 2_000_000, "sepeda polygon lipat gunung"),
          new Category("onderdil", 400_000, "velg ban knalpot helm aki"),
          new Category("tanah", 300_000_000, "tanah kavling sawah kebun"),
          new Category("kamera", 4_000_000, "kamera canon nikon lensa tripod"),
          new Category("bayi", 300_000, "stroller mainan gendongan boneka"),
          new Category("hewan", 500_000, "kucing burung ikan kandang ayam"),
          new Category("musik", 1_000_000, "gitar piano drum biola"),
          new Category("buku", 100_000, "buku novel komik kamus"));

  private static final List<City> CITIES =
      List.of(
          new City("jakarta", "dki-jakarta", -6.21, 106.85),
          new City("surabaya", "jawa-timur", -7.26, 112.75),
          new City("bandung", "jawa-barat", -6.92, 107.62),
          new City("bekasi", "jawa-barat", -6.24, 106.98),
          new City("medan", "sumatera-utara", 3.60, 98.67),
          new City("tangerang", "banten", -6.18, 106.63),
          new City("depok", "jawa-barat", -6.40, 106.79),
          new City("semarang", "jawa-tengah", -6.97, 110.42),
          new City("yogyakarta", "di-yogyakarta", -7.80, 110.37),
          new City("makassar", "sulawesi-selatan", -5.15, 119.43),
          new City("palembang", "sumatera-selatan", -2.98, 104.78),
          new City("denpasar", "bali", -8.67, 115.21),
          new City("malang", "jawa-timur", -7.97, 112.63),
          new City("bogor", "jawa-barat", -6.60, 106.81),
          new City("batam", "kepulauan-riau", 1.05, 104.03),
          new City("pekanbaru", "riau", 0.51, 101.45),
          new City("surakarta", "jawa-tengah", -7.57, 110.82),
          new City("padang", "sumatera-barat", -0.95, 100.42),
          new City("balikpapan", "kalimantan-timur", -1.24, 116.85),
          new City("pontianak", "kalimantan-barat", -0.03, 109.34),
          new City("manado", "sulawesi-utara", 1.47, 124.84),
          new City("jayapura", "papua", -2.59, 140.67));

  private static final Zipf CATEGORY_RANKS = new Zipf(CATEGORIES.size(), 0.8);
  private static final Zipf CITY_RANKS = new Zipf(CITIES.size(), 1);

  private Catalog() {}

  static Category sampleCategory(RandomGenerator random) {
    return CATEGORIES.get(CATEGORY_RANKS.sampleRank(random));
  }

  static Stream<String> listNouns() {
    return CATEGORIES.stream().flatMap(category -> category.nouns().stream());
  }

  static City sampleCity(RandomGenerator random) {
    return CITIES.get(CITY_RANKS.sampleRank(random));
  }
}
