// The browser's storage, which may be blocked or full. The page then keeps its values only until it is closed.

export function loadList(key) {
  try {
    return JSON.parse(localStorage.getItem(key)) ?? [];
  } catch (error) {
    console.warn(error);
    return [];
  }
}

export function storeList(key, list) {
  try {
    localStorage.setItem(key, JSON.stringify(list));
  } catch (error) {
    console.warn(error);
  }
}
