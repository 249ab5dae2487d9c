// A client whose types are generated from the OpenAPI file, against the items of OutsideClientsTest.
import createClient from 'openapi-fetch';
import type { paths } from './freshet.js';

declare const process: { env: Record<string, string> };

function check(holds: boolean, reply: unknown): void {
  if (!holds) {
    throw new Error(JSON.stringify(reply));
  }
}

const client = createClient<paths>({
  baseUrl: process.env.FRESHET_URL,
  headers: { Authorization: `Bearer ${process.env.FRESHET_KEY}` },
});

const { data: page, error } = await client.POST('/v1/search', {
  body: {
    q: 'breed', match: 'best', typos: true, suggest: true,
    filter: { 'catalog.duration': { gte: 100 } },
    facets: { 'catalog.category': { ignore_own_filter: true } }, count: true,
    boost: { 'catalog.duration': { half: 100 } },
    boost_when: [{ filter: { 'catalog.category': 'music' }, factor: 0.5 }],
    collapse: { field: 'catalog.category', limit: 1 },
    rerank: { score: 'catalog.duration' },
    fields: ['catalog.title'], highlight: ['catalog.title'],
  },
});
check(page?.total === 11 && page.facets?.['catalog.category'].buckets[0].count === 7, page ?? error);
check(page?.hits[0].highlights?.['catalog.title'][0].text === 'Bread', page);

const { data: sums } = await client.POST('/v1/search', {
  body: {
    query: { all: [{ pattern: 'gui*' }], none: [{ filter: { 'catalog.category': 'food' } }] },
    aggregations: { length: { stats: 'catalog.duration' } },
  },
});
check(sums?.aggregations?.length.sum === 750, sums);

const { data: item } = await client.GET('/v1/items/{id}', { params: { path: { id: 'v1' } } });
check(item?.groups.catalog.fields?.title === 'Guitar number 1', item);
