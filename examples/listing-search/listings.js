// Fictional listings. `promotion` is the paid boost: 1 for a free listing.

/**
 * @typedef {object} Listing
 * @property {string} id
 * @property {string} title
 * @property {string} category
 * @property {number} price In rupiah.
 * @property {keyof typeof CITY_LOCATIONS} city
 * @property {number} ageDays
 * @property {number} promotion
 */

export const CITY_LOCATIONS = {
  Jakarta: { lat: -6.2, lon: 106.82 },
  Depok: { lat: -6.4, lon: 106.82 },
  Bandung: { lat: -6.91, lon: 107.61 },
  Surabaya: { lat: -7.26, lon: 112.75 },
};

/** @type {[string, string, string, number, Listing["city"], number, number][]} */
const ROWS = [
  ["phone-new", "Ponsel Samsung Galaxy A54", "elektronik", 3_900_000, "Jakarta", 1, 1],
  ["phone-old", "Ponsel Samsung Galaxy A34", "elektronik", 2_800_000, "Depok", 45, 1],
  ["phone-paid", "Ponsel Samsung Galaxy S21", "elektronik", 5_500_000, "Surabaya", 3, 3],
  ["phone-slang", "HP Xiaomi Redmi mulus", "elektronik", 1_400_000, "Bandung", 2, 1],
  ["television", "Televisi Samsung 43 inci", "rumah", 3_100_000, "Jakarta", 9, 1],
  ["bike-folding", "Sepeda lipat Polygon <nego>", "olahraga", 2_300_000, "Depok", 4, 1],
  ["bike-mountain", "Sepeda gunung United", "olahraga", 1_900_000, "Bandung", 12, 1],
  ["shoes", "Sepatu lari Ortuseight", "olahraga", 350_000, "Jakarta", 6, 1],
  ["fridge", "Kulkas Sharp dua pintu", "rumah", 1_750_000, "Surabaya", 20, 1],
];

/** @type {Listing[]} */
export const LISTINGS = ROWS.map(([id, title, category, price, city, ageDays, promotion]) => ({
  id,
  title,
  category,
  price,
  city,
  ageDays,
  promotion,
}));
