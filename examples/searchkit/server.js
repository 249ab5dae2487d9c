// A results page built with Searchkit and InstantSearch, which takes Freshet for Elasticsearch.
// With `freshet demo` running, type `npm install` and `npm start`, and open the address that it prints.
// For a cluster with credentials, set FRESHET_URL, FRESHET_KEY, and NODE_EXTRA_CA_CERTS to its ca.pem.
import { readFile } from 'node:fs/promises';
import { createServer } from 'node:http';
import { json } from 'node:stream/consumers';
import searchkit from 'searchkit';

const Searchkit = searchkit.default ?? searchkit;

// The freshet command takes a list of nodes in this variable, and Searchkit takes one.
const [url] = (process.env.FRESHET_URL ?? 'http://127.0.0.1:7400').split(',');

// The key stays on this server. The browser only says what the viewer has typed and ticked.
const search = new Searchkit({
  connection: {
    host: `${url}/es`,
    apiKey: process.env.FRESHET_KEY,
  },
  search_settings: {
    search_attributes: [{ field: 'catalog.title', weight: 3 }, 'catalog.description'],
    result_attributes: ['catalog.title', 'catalog.category', 'catalog.duration'],
    highlight_attributes: ['catalog.title'],
    facet_attributes: [
      { attribute: 'category', field: 'catalog.category', type: 'string' },
      { attribute: 'duration', field: 'catalog.duration', type: 'numeric' },
    ],
    // Searchkit cuts these keys off the index's name. With one called `default`, it would search every collection.
    sorting: {
      _longest: { field: 'catalog.duration', order: 'desc' },
    },
  },
});

const files = {
  '/': ['index.html', 'text/html'],
  '/instantsearch.js': ['node_modules/instantsearch.js/dist/instantsearch.production.min.js', 'text/javascript'],
};

async function answer(request) {
  if (request.method === 'POST' && request.url === '/search') {
    const results = await search.handleInstantSearchRequests(await json(request));
    return [200, 'application/json', JSON.stringify(results)];
  }
  if (!Object.hasOwn(files, request.url)) {
    return [404, 'text/plain', 'There is no such page.'];
  }
  const [name, type] = files[request.url];
  return [200, type, await readFile(new URL(name, import.meta.url))];
}

const server = createServer(async (request, response) => {
  const [status, type, body] = await answer(request).catch((error) => [502, 'text/plain', error.message]);
  response.writeHead(status, { 'Content-Type': `${type}; charset=utf-8` }).end(body);
});
server.listen(process.env.PAGE_PORT ?? 3000, '127.0.0.1', () => console.log(`http://127.0.0.1:${server.address().port}/`));
