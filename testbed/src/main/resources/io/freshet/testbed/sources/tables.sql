create table catalog (
  id text primary key, version bigint not null default 0, title text, description text,
  creator_id text, category text, duration int, published_at timestamptz);
create table creator (id text primary key, version bigint, name text, followers bigint);
create table rights (id text primary key, version bigint, regions text[]);
create table monetization (id text primary key, version bigint, enabled boolean, price numeric);
create table moderation (id text primary key, version bigint, state text);
