// The official clients, unchanged, against the items of OutsideClientsTest.
import assert from 'node:assert/strict';
import { Client as Elastic } from '@elastic/elasticsearch';
import { Client as OpenSearch } from '@opensearch-project/opensearch';

const node = `${process.env.FRESHET_URL}/es`;
const key = process.env.FRESHET_KEY;
const index = 'default';
const query = { match: { 'catalog.title': 'bread' } };
const aggs = { longest: { max: { field: 'catalog.duration' } } };

for (const auth of [{ apiKey: key }, { apiKey: { id: 'any', api_key: key } }, { username: 'any', password: key }]) {
  assert.equal(await new Elastic({ node, auth }).ping(), true);
}
const elastic = new Elastic({ node, auth: { apiKey: key } });
const page = await elastic.search({ index, query, aggs, sort: [{ 'catalog.duration': 'asc' }], size: 1, preference: 'viewer' });
assert.deepEqual(page.hits.total, { value: 15, relation: 'eq' });
assert.deepEqual(page.hits.hits[0]._source, { catalog: { title: 'Bread number 2', category: 'food', duration: 20 } });
assert.equal(page.aggregations.longest.value, 300);
assert.equal((await elastic.helpers.search({ index, query })).length, 10);
assert.equal((await elastic.count({ index })).count, 30);
assert.equal(await elastic.exists({ index, id: 'v1' }), true);
assert.equal(await elastic.exists({ index, id: 'hidden' }), false);
assert.equal(await elastic.indices.exists({ index }), true);
assert.deepEqual((await elastic.get({ index, id: 'v1', _source_includes: 'catalog.duration' }))._source, { catalog: { duration: 10 } });
const { docs } = await elastic.mget({ index, ids: ['v2', 'hidden', 'v1'] });
assert.deepEqual(docs.map((doc) => [doc._id, doc.found]), [['v2', true], ['hidden', false], ['v1', true]]);
const { responses } = await elastic.msearch({ searches: [{ index }, { query }, { index }, { query: { regexp: {} } }] });
assert.deepEqual(responses.map((one) => one.status), [200, 400]);
assert.deepEqual(
  await elastic.search({ index, query, aggs, size: 1, sort: 'catalog.duration:desc', typed_keys: true, filter_path: ['hits.hits._id', '**.value', '-hits.total'] }),
  { hits: { hits: [{ _id: 'v30' }] }, aggregations: { 'max#longest': { value: 300 } } });
assert.deepEqual(await elastic.search({ index, filter_path: 'nothing' }), {});
await assert.rejects(elastic.search({ index, scroll: '1m' }), /illegal_argument_exception[^]*scroll/);
await assert.rejects(elastic.index({ index, id: 'v1', document: {} }), /does not support PUT/);
await assert.rejects(new Elastic({ node, auth: { apiKey: 'wrong' } }).search({ index }), /security_exception/);

const open = new OpenSearch({ node, auth: { username: 'any', password: key } });
assert.equal((await open.info()).body.version.distribution, 'opensearch');
assert.equal((await open.search({ index, body: { query, aggs } })).body.aggregations.longest.value, 300);
assert.equal((await open.count({ index, q: 'catalog.category:music' })).body.count, 10);
assert.equal((await open.get({ index, id: 'v3' })).body._source.catalog.title, 'Guitar number 3');
assert.equal((await open.msearch({ body: [{ index }, { query, size: 2 }] })).body.responses[0].hits.hits.length, 2);
await assert.rejects(open.get({ index, id: 'hidden' }), (error) => error.statusCode === 404);
await assert.rejects(new OpenSearch({ node }).search({ index }), (error) => error.statusCode === 401);
