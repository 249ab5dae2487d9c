openapi: 3.1.0
info:
  title: Freshet
  version: "1"
  description: >-
    Keeps one search index current with many sources. `x-roles` lists the roles of which a key
    needs one; admin has them all. A loopback cluster without credentials asks for no key.
    The paths below that concern items, sources or the configuration are those of the collection
    `default`. For another collection, put `/v1/collections/NAME` in place of `/v1`. There,
    `PUT /config` also makes the collection.
servers:
  - url: http://127.0.0.1:7400
security:
  - key: []

paths:
  /v1/changes:
    post:
      operationId: writeChanges
      summary: Applies changes, and answers each line in order.
      x-roles: [write]
      parameters:
        - {name: source, in: query, schema: {type: string}, description: The name under which live changes get their fair share.}
        - {name: bulk, in: query, schema: {type: string}, description: Sends the lines as bulk rows of this job.}
        - {name: atomic, in: query, schema: {type: boolean, default: false}, description: "Each item's lines become visible together, and if one fails, none applies. The body may have 2 MiB."}
        - {name: as_of, in: query, schema: {type: string}, description: The fence of bulk rows without a version.}
        - {name: correct, in: query, schema: {type: string}, description: A fence. The puts also replace wrong values that were written before it.}
        - {name: replaces, in: query, schema: {type: string}, description: "With correct, the wrong values' version, or `any`. The default is each line's own."}
        - {name: reload, in: query, schema: {type: string}, description: "From `POST /v1/reloads`. The bulk rows are marked as seen, so that its sweep spares them."}
      requestBody:
        required: true
        content:
          application/x-ndjson: {schema: {$ref: "#/components/schemas/Change"}}
      responses:
        "200": {$ref: "#/components/responses/Answers"}
        default: {$ref: "#/components/responses/Answers"}

  /v1/search:
    post:
      operationId: search
      summary: Searches at the cut.
      x-roles: [search]
      requestBody:
        content:
          application/json: {schema: {$ref: "#/components/schemas/Query"}}
      responses:
        "200":
          description: The hits.
          content:
            application/json: {schema: {$ref: "#/components/schemas/SearchReply"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/searches:
    post:
      operationId: searchAll
      summary: Answers several searches, those of each collection at one cut. If one fails, the request does.
      x-roles: [search]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [searches]
              properties:
                searches: {type: array, maxItems: 32, items: {$ref: "#/components/schemas/Query"}, description: "Each may also name its `collection`."}
                merge:
                  type: object
                  description: Asks for one list of all hits.
                  required: [by]
                  properties:
                    by: {enum: [rank, sort]}
                    limit: {type: integer, default: 10}
                    offset: {type: integer, default: 0}
                wait_for: {description: "A token, or a list of them."}
                timeout_ms: {type: integer}
                max_lag_ms: {$ref: "#/components/schemas/MaxLag"}
      responses:
        "200":
          description: A result for each search, in order.
          content:
            application/json:
              schema:
                type: object
                required: [results, took_ms, request_id]
                properties:
                  results: {type: array, items: {$ref: "#/components/schemas/SearchReply"}}
                  hits: {type: array, items: {type: object, required: [collection, id]}, description: "With `merge`, the one list. The results then have no hits."}
                  took_ms: {type: number}
                  request_id: {$ref: "#/components/schemas/RequestId"}
        default: {$ref: "#/components/responses/Error"}

  /v1/items/{id}:
    get:
      operationId: getItem
      summary: The served record; 404 if the item is absent, deleted or hidden.
      x-roles: [search]
      parameters:
        - {$ref: "#/components/parameters/id"}
        - {$ref: "#/components/parameters/wait_for"}
        - {name: max_lag_ms, in: query, schema: {$ref: "#/components/schemas/MaxLag"}}
        - {name: include_hidden, in: query, schema: {type: boolean}, description: Gives a hidden item too. It needs the role hidden.}
      responses:
        "200":
          description: The record.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Record"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/cut:
    get:
      operationId: getCut
      summary: The sequences that queries see, once they cover a token.
      x-roles: [search, hidden, write, feed, monitor, admin]
      parameters:
        - {$ref: "#/components/parameters/wait_for"}
        - {name: timeout_ms, in: query, schema: {type: integer, minimum: 1, maximum: 60000, default: 5000}}
      responses:
        "200":
          description: The cut.
          content:
            application/json:
              schema: {type: object, required: [cut], properties: {cut: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/staging/{id}:
    get:
      operationId: getStagingRow
      summary: The acknowledged row, read linearizably. A key sees only the groups that it may write.
      x-roles: [write]
      parameters:
        - {$ref: "#/components/parameters/id"}
        - {$ref: "#/components/parameters/idOfDots"}
        - {name: group, in: query, schema: {type: string}, description: A linked group; the id then names a parent.}
      responses:
        "200":
          description: The row, or its tombstone.
          content:
            application/json: {schema: {$ref: "#/components/schemas/StagingRow"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/explain/{id}:
    get:
      operationId: explainItem
      summary: Why an item looks as it does. docs/tasks/audit.md explains each key.
      x-roles: [admin]
      parameters:
        - {$ref: "#/components/parameters/id"}
        - {$ref: "#/components/parameters/idOfDots"}
      responses:
        "200":
          description: Staging beside search, also for an item that neither has.
          content:
            application/json:
              schema:
                type: object
                required: [id, shard, sequence, cut, staged, served, groups]
                properties:
                  id: {type: string}
                  shard: {type: integer}
                  sequence: {type: integer}
                  cut: {type: integer}
                  staged: {enum: [visible, hidden, deleted, absent]}
                  served: {enum: [visible, hidden, deleted, absent]}
                  deleted_at: {$ref: "#/components/schemas/Version"}
                  hidden_because: {type: string}
                  groups:
                    type: object
                    additionalProperties:
                      type: object
                      properties:
                        announced: {$ref: "#/components/schemas/Version"}
                        staged: {$ref: "#/components/schemas/Version"}
                        served: {$ref: "#/components/schemas/Version"}
                        arrived: {enum: [live, bulk]}
                        sequence: {type: integer}
                        changed_at: {type: string, format: date-time}
                        source_version: {$ref: "#/components/schemas/Version"}
                        floor: {$ref: "#/components/schemas/Version"}
                        withdrawn: {const: true}
                        children: {type: object, description: "By its key, each child's `version`, and its `fields` unless it is `removed` or `owed`."}
                        waits_for: {enum: [lookup, derivation, link, source, dead_letter]}
                        inherited:
                          type: object
                          description: What binds the item, though the group has no such value of its own.
                          properties:
                            fields: {type: object, description: Times of `serve` and links.}
                            unread: {const: true, description: A value that could hide the item was never read.}
                            takedown: {$ref: "#/components/schemas/Version"}
        default: {$ref: "#/components/responses/Error"}

  /v1/release/{id}:
    post:
      operationId: releaseItem
      summary: Frees an item from the times, links and debts that it has inherited in a group. It lifts no takedown.
      x-roles: [admin]
      parameters:
        - {$ref: "#/components/parameters/id"}
        - {$ref: "#/components/parameters/idOfDots"}
        - {name: group, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: Whether there was anything to release, and a token for `wait_for`.
          content:
            application/json:
              schema: {type: object, required: [released, token], properties: {released: {type: boolean}, token: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/fence:
    get:
      operationId: getFence
      summary: A fence past every write acknowledged so far.
      x-roles: [write, feed]
      responses:
        "200":
          description: The fence.
          content:
            application/json:
              schema:
                type: object
                required: [fence, dated, token]
                properties:
                  fence: {type: string}
                  dated: {type: string, description: "The same fence with the time at which it was taken, which a complete import needs to end a gap."}
                  token: {type: string, description: "For `wait_for`. It covers the same writes, with their fan-outs to linked items."}
        default: {$ref: "#/components/responses/Error"}

  /v1/load/begin:
    post:
      operationId: beginClosedLoad
      summary: Closes an empty cluster to viewers, so that its first load builds each index only once.
      x-roles: [admin]
      responses:
        "200": {$ref: "#/components/responses/Load"}
        default: {$ref: "#/components/responses/Error"}

  /v1/load/finish:
    post:
      operationId: finishClosedLoad
      summary: Has the other copies take the files, and opens the cluster once two hold each index. Send it until the state is open.
      x-roles: [admin]
      responses:
        "200": {$ref: "#/components/responses/Load"}
        default: {$ref: "#/components/responses/Error"}

  /v1/reloads:
    post:
      operationId: beginReload
      summary: Begins a complete import. Give the answer to its writes, and then to its sweep.
      x-roles: [write]
      parameters:
        - {name: fence, in: query, schema: {type: string}, description: "A dated fence from before the export. With a Kafka source, one without a date is refused. The default is one taken now."}
        - {name: age_ms, in: query, schema: {type: integer, minimum: 0, default: 0}, description: "How long ago the export was written. It ends no gap that was noticed since."}
      responses:
        "200":
          description: The reload.
          content:
            application/json:
              schema: {type: object, required: [reload], properties: {reload: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/sweep:
    post:
      operationId: sweepPage
      summary: Counts or withdraws one page of the values that a complete import lacks.
      x-roles: [write]
      parameters:
        - {name: group, in: query, required: true, schema: {type: string}}
        - {name: reload, in: query, required: true, schema: {type: string}, description: The one under which every row was sent.}
        - {name: version, in: query, schema: {type: string}, description: The version at which all rows were read. Higher ones are kept.}
        - {name: withdraw, in: query, schema: {enum: [none, imported, all], default: none}, description: "With `all`, the last page also ends the group's gaps from before the reload's fence."}
        - {name: cursor, in: query, schema: {type: string}, description: From the last page; none for the first.}
      responses:
        "200":
          description: One page. The last has no cursor.
          content:
            application/json:
              schema:
                type: object
                required: [kept, missing_imported, missing_other, takedowns, ended_gaps, open_gaps]
                properties:
                  kept: {type: integer}
                  missing_imported: {type: integer, description: Values of earlier imports that this one lacks.}
                  missing_other: {type: integer, description: Values of other writers that it lacks.}
                  takedowns: {type: integer, description: "Takedowns that it lacks, and that stand. They are not counted with `none`."}
                  ended_gaps: {type: integer}
                  open_gaps: {type: integer, description: "On the last page of `all`, the group's gaps that stay open."}
                  cursor: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/audit:
    post:
      operationId: auditPage
      summary: Compares one page of a shard's search replicas with staging, and has those that differ rebuilt.
      x-roles: [admin]
      parameters:
        - {name: cursor, in: query, schema: {type: string}, description: From the last page; none for the first.}
      responses:
        "200":
          description: One page. The last has no cursor.
          content:
            application/json:
              schema:
                type: object
                required: [shard, rows, replicas]
                properties:
                  shard: {type: integer}
                  rows: {type: integer}
                  cursor: {type: string}
                  replicas:
                    type: array
                    items:
                      type: object
                      required: [node, compared, differences]
                      properties:
                        node: {type: string}
                        compared: {type: integer}
                        unchecked: {type: string, description: Why it could not be compared.}
                        differences:
                          type: array
                          items:
                            type: object
                            required: [id, kind]
                            properties:
                              id: {type: string}
                              kind: {enum: [missing, stale, wrong_value, wrong_visibility, ghost]}
        default: {$ref: "#/components/responses/Error"}

  /v1/audit/sources:
    post:
      operationId: auditSourcesPage
      summary: Compares one page of a group with its lookup or table, and writes the changes that were never sent.
      x-roles: [admin]
      parameters:
        - {name: cursor, in: query, schema: {type: string}, description: From the last page; none for the first.}
      responses:
        "200":
          description: One page. The last has no cursor.
          content:
            application/json:
              schema:
                type: object
                required: [compared, unchecked, missed]
                properties:
                  compared: {type: integer}
                  unchecked: {type: integer}
                  problem: {type: string, description: Why some values are unchecked.}
                  cursor: {type: string}
                  missed:
                    type: array
                    items:
                      type: object
                      required: [id, group, version]
                      properties: {id: {type: string}, group: {type: string}, version: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/feed/notices:
    get:
      operationId: readNotices
      summary: Which groups of which items changed after a cursor.
      x-roles: [feed]
      parameters:
        - {$ref: "#/components/parameters/cursor"}
        - {$ref: "#/components/parameters/wait_ms"}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [entries, cursor]
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/Notice"}}
                  cursor: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/feed/records:
    get:
      operationId: readRecords
      summary: The complete records of the items that changed after a cursor.
      x-roles: [feed]
      parameters:
        - {$ref: "#/components/parameters/cursor"}
        - {$ref: "#/components/parameters/wait_ms"}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [entries, cursor]
                properties:
                  entries:
                    type: array
                    items:
                      oneOf:
                        - {$ref: "#/components/schemas/Record"}
                        - type: object
                          description: An item that is deleted, or does not pass the key's filter.
                          required: [id_sha256, visibility]
                          properties: {id_sha256: {type: string}, visibility: {const: outside}}
                  cursor: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs:
    get:
      operationId: listJobs
      summary: The bulk jobs, the newest first.
      x-roles: [write, monitor]
      responses:
        "200":
          description: The jobs.
          content:
            application/json:
              schema:
                type: object
                required: [jobs]
                properties: {jobs: {type: array, items: {$ref: "#/components/schemas/Job"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs/{name}:
    get:
      operationId: getJob
      summary: One bulk job.
      x-roles: [write, monitor]
      parameters: [{$ref: "#/components/parameters/name"}]
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: reportJob
      summary: An importer's report. The answer's state tells it whether the job was cancelled.
      x-roles: [write]
      parameters: [{$ref: "#/components/parameters/name"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                group: {type: string, description: Required unless there is a step.}
                step: {type: string, description: "What a backup is doing. Only an admin reports one."}
                input: {type: string}
                start: {type: boolean, description: Set on a run's first report. It takes a cancelled job up again.}
                done: {type: boolean}
                error: {type: string, description: Set on the last report of a run that failed.}
                rows: {type: integer}
                progress: {type: number}
                outcomes: {type: object, additionalProperties: {type: integer}}
                token: {type: [string, "null"]}
                reload: {type: [string, "null"], description: A complete import keeps its reload here for a run that resumes it.}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs/{name}/cancel:
    post:
      operationId: cancelJob
      summary: Stops a job at its next report. What it has written stays.
      x-roles: [write]
      parameters: [{$ref: "#/components/parameters/name"}]
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}

  /v1/config:
    get:
      operationId: getSchema
      summary: The groups and their fields, without the settings of sources.
      x-roles: [search, hidden, write, feed, monitor, admin]
      responses:
        "200":
          description: The schema.
          content:
            application/json: {schema: {$ref: "#/components/schemas/GroupsAndFields"}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: applyConfiguration
      summary: Applies a configuration. Answers once it is in force, or its index is being built.
      x-roles: [admin]
      parameters: [{$ref: "#/components/parameters/reveal"}]
      requestBody: {$ref: "#/components/requestBodies/Configuration"}
      responses:
        "200": {$ref: "#/components/responses/Plan"}
        default: {$ref: "#/components/responses/Error"}

  /v1/config/change:
    get:
      operationId: getConfigurationChange
      summary: How far a change that builds an index has come.
      x-roles: [monitor, admin]
      responses:
        "200": {$ref: "#/components/responses/ConfigurationChange"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelConfigurationChange
      summary: Gives up the index that is being built, or else a change of model.
      x-roles: [admin]
      responses:
        "200": {$ref: "#/components/responses/ConfigurationChange"}
        default: {$ref: "#/components/responses/Error"}

  /v1/config/switch:
    post:
      operationId: switchModels
      summary: Serves derived groups by their next models. Answers 409 while items lack their new values.
      x-roles: [admin]
      parameters: [{$ref: "#/components/parameters/reveal"}, {$ref: "#/components/parameters/incomplete"}]
      responses:
        "200": {$ref: "#/components/responses/Plan"}
        default: {$ref: "#/components/responses/Error"}

  /v1/config/switch/plan:
    post:
      operationId: planSwitch
      summary: What a switch of models would do.
      x-roles: [admin]
      parameters: [{$ref: "#/components/parameters/incomplete"}]
      responses:
        "200": {$ref: "#/components/responses/Plan"}
        default: {$ref: "#/components/responses/Error"}

  /v1/config/rollback:
    post:
      operationId: rollBackConfiguration
      summary: Applies the configuration that the present one replaced.
      x-roles: [admin]
      parameters: [{$ref: "#/components/parameters/reveal"}]
      responses:
        "200": {$ref: "#/components/responses/Plan"}
        default: {$ref: "#/components/responses/Error"}

  /v1/config/rollback/plan:
    post:
      operationId: planRollback
      summary: What a rollback would do.
      x-roles: [admin]
      responses:
        "200": {$ref: "#/components/responses/Plan"}
        default: {$ref: "#/components/responses/Error"}

  /v1/config/plan:
    post:
      operationId: planConfiguration
      summary: What applying a configuration would do.
      x-roles: [admin]
      requestBody: {$ref: "#/components/requestBodies/Configuration"}
      responses:
        "200": {$ref: "#/components/responses/Plan"}
        default: {$ref: "#/components/responses/Error"}

  /v1/sources:
    get:
      operationId: listSources
      summary: How each connector, lookup and derivation is doing.
      x-roles: [monitor]
      responses:
        "200":
          description: The sources.
          content:
            application/json:
              schema:
                type: object
                required: [sources]
                properties: {sources: {type: array, items: {$ref: "#/components/schemas/Source"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/sources/{source}/resume:
    post:
      operationId: resumeSource
      summary: Lets a paused source go on.
      x-roles: [admin]
      parameters: [{$ref: "#/components/parameters/source"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/sources/{source}/accept-gap:
    post:
      operationId: acceptGap
      summary: Serves viewers in spite of a source's present gaps. Replies go on naming the source. Refused if each gap is only a doubt, which stops no search.
      x-roles: [admin]
      parameters: [{$ref: "#/components/parameters/source"}]
      responses:
        "200":
          description: How many gaps the source has.
          content:
            application/json: {schema: {type: object, required: [accepted], properties: {accepted: {type: integer}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/sources/{source}/dead-letters:
    get:
      operationId: listDeadLetters
      summary: The events that could not be used.
      x-roles: [admin]
      parameters:
        - {$ref: "#/components/parameters/source"}
        - {name: after, in: query, schema: {type: string}, description: The position of the last letter seen.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: The letters.
          content:
            application/json:
              schema:
                type: object
                required: [dead_letters]
                properties: {dead_letters: {type: array, items: {$ref: "#/components/schemas/DeadLetter"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: discardDeadLetters
      summary: Throws letters away, and says how many were `discarded`.
      x-roles: [admin]
      parameters:
        - {$ref: "#/components/parameters/source"}
        - {$ref: "#/components/parameters/position"}
        - {name: after, in: query, schema: {type: string}, description: Starts after this position.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1}, description: "Stops after so many letters, and answers with `next` for `after`."}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/sources/{source}/dead-letters/replay:
    post:
      operationId: replayDeadLetters
      summary: Tries letters again, and says how many were `replayed` and are `remaining`.
      x-roles: [admin]
      parameters:
        - {name: as_new, in: query, schema: {type: boolean, default: false}, description: Makes new items of the rows that were refused as deleted.}
        - {$ref: "#/components/parameters/source"}
        - {$ref: "#/components/parameters/position"}
        - {name: after, in: query, schema: {type: string}, description: Starts after this position.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1}, description: "Stops after so many letters, and answers with `next` for `after`."}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/{node}/drain:
    put:
      operationId: drainNode
      summary: Starts to move every replica off a node.
      x-roles: [admin]
      parameters: [{$ref: "#/components/parameters/node"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: undrainNode
      summary: Lets a node take replicas again.
      x-roles: [admin]
      parameters: [{$ref: "#/components/parameters/node"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/copies:
    put:
      operationId: setCopies
      summary: Sets the number of staging replicas, or of search replicas, of each shard.
      x-roles: [admin]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              minProperties: 1
              maxProperties: 1
              properties: {staging: {type: integer}, search: {type: integer}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/shards:
    put:
      operationId: splitShards
      summary: Starts to split shards until there are so many, or turns automatic splits on or off.
      x-roles: [admin]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              minProperties: 1
              maxProperties: 1
              properties: {shards: {type: integer}, automatic: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/revision:
    get:
      operationId: getRevision
      summary: What a command names in `If-Match`, so that it acts only on the cluster as its sender saw it.
      x-roles: [write, admin]
      parameters:
        - {name: of, in: query, description: The command's path., schema: {type: string}}
      responses:
        "200":
          description: The revision.
          content:
            application/json:
              schema: {type: object, required: [revision], properties: {revision: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/upgrade:
    get:
      operationId: getUpgrade
      summary: The cluster's level, each node's release, and what keeps an upgrade from being finished.
      x-roles: [monitor]
      responses:
        "200":
          description: How far the upgrade is.
          content: {application/json: {schema: {$ref: "#/components/schemas/Upgrade"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/upgrade/finish:
    post:
      operationId: finishUpgrade
      summary: Raises the cluster to its nodes' newest level. The older release cannot run in it afterwards.
      x-roles: [admin]
      responses:
        "200":
          description: Every live node has reached the level.
          content: {application/json: {schema: {$ref: "#/components/schemas/Upgrade"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup:
    get:
      operationId: startBackup
      summary: The cluster's id, its whole configuration with any secrets, and a fence.
      x-roles: [admin]
      responses:
        "200":
          description: Where a backup starts.
          content:
            application/json:
              schema:
                type: object
                required: [cluster, configuration, yaml, fence, epoch, shards]
                properties:
                  cluster: {type: string}
                  configuration: {type: integer}
                  yaml: {type: string}
                  fence: {type: string}
                  epoch: {type: string}
                  format: {type: integer}
                  shards: {type: array, items: {type: object, properties: {first: {type: integer}, last: {type: integer}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/sight:
    get:
      operationId: lookForFile
      summary: Whether this node sees a file in S3, and if not, why.
      x-roles: [admin]
      parameters:
        - {name: file, in: query, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/jobs:
    post:
      operationId: submitBackup
      summary: Has the nodes write a backup to S3. It answers with the folder's job, which has another id if an earlier one still runs.
      x-roles: [admin]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [id, order], properties: {id: {type: string}, order: {type: object, required: [folder, full, keep_days], properties: {folder: {type: string}, full: {type: boolean}, keep_days: {type: integer}}}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/jobs/{name}:
    get:
      operationId: readBackupJob
      summary: What a backup by the nodes or a restore is doing and waits for, and how it has ended.
      x-roles: [admin]
      parameters:
        - {$ref: "#/components/parameters/name"}
        - {name: id, in: query, description: Asks for this run of a backup and not for the latest., schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/restore:
    get:
      operationId: readRestore
      summary: The point that this cluster is restored from, whether all of it is loaded, whether the cluster is closed, and its configuration's version.
      x-roles: [admin]
      parameters:
        - {name: format, in: query, required: true, schema: {type: integer}, description: The newest format of backup that the caller reads.}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: submitRestore
      summary: Starts the job that closes an empty cluster, loads a point into it, and opens it.
      x-roles: [admin]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [id, yaml, order], properties: {id: {type: string}, input: {type: string}, yaml: {type: string}, order: {type: object}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/restore/rows:
    put:
      operationId: restoreRows
      summary: Loads some of a part that the nodes cannot read themselves. The block and the lines are in base64.
      x-roles: [admin]
      parameters:
        - {name: configuration, in: query, required: true, schema: {type: integer}, description: The version under which the whole load is done.}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {block: {type: string}, lines: {type: array, items: {type: string}}, state: {$ref: "#/components/schemas/BackupState"}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/restore/parts:
    put:
      operationId: markLoaded
      summary: Notes parts that are wholly in, and answers with all that are. The job goes on once none is missing.
      x-roles: [admin]
      parameters:
        - {name: configuration, in: query, required: true, schema: {type: integer}, description: The version under which the whole load is done.}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [lines], properties: {bits: {type: string}, lines: {type: integer}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/restore/catch-up:
    get:
      operationId: readCatchUp
      summary: The sources and groups that a restored cluster still waits for, and a token of every write so far.
      x-roles: [admin]
      parameters:
        - {name: age_ms, in: query, schema: {type: integer, default: 0}, description: Live debts that are younger do not count.}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/state:
    get:
      operationId: readBackupState
      summary: A page of the checkpoints, gaps, API keys and dead letters. Read them before the fence.
      x-roles: [admin]
      parameters:
        - {name: from, in: query, schema: {type: string}, description: The next of the last page.}
      responses:
        "200":
          description: The page. The last one has no next.
          content:
            application/json:
              schema:
                type: object
                required: [state]
                properties: {state: {$ref: "#/components/schemas/BackupState"}, next: {type: string}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: restoreState
      summary: Loads a backup's state into a cluster that has no sources yet.
      x-roles: [admin]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [state], properties: {state: {$ref: "#/components/schemas/BackupState"}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup/rows:
    get:
      operationId: readBackupRows
      summary: A page of one shard, as blocks of binary rows in base64, and its writers' windows. A conflict means that the shard must be begun again.
      x-roles: [admin]
      parameters:
        - {name: shard, in: query, schema: {type: integer, default: 0}}
        - {name: after, in: query, schema: {type: string}, description: Only what changed after this fence.}
        - {name: through, in: query, schema: {type: string}, description: A fence that the page must reflect.}
        - {name: format, in: query, schema: {type: integer}, description: "The format of backup that the caller writes. None, or one below the cluster's, is refused."}
        - {name: configuration, in: query, schema: {type: integer}, description: A version of the configuration that the node must have heard of.}
        - {name: shards, in: query, schema: {type: integer}, description: A number of shards that the node must have heard of.}
        - {name: builds_on, in: query, schema: {type: string}, description: "Any next of the run that holds the changes up to after. If the shard's history does not lead through it, the page is empty and diverged."}
        - {name: from, in: query, schema: {type: string}, description: The next of the last page.}
      responses:
        "200":
          description: The page. The last one has no next.
          content:
            application/json:
              schema:
                type: object
                required: [blocks]
                properties: {blocks: {type: array, items: {type: object, properties: {cells: {type: integer}, last_hash: {type: integer}, frame: {type: string}}}}, state: {$ref: "#/components/schemas/BackupState"}, next: {type: string}, diverged: {type: boolean}}
        default: {$ref: "#/components/responses/Error"}

  /v1/erasure/{id}:
    post:
      operationId: erase
      summary: Begins to erase a deleted item or parent from every node's files. A conflict means that it is not deleted.
      x-roles: [admin]
      parameters: [{$ref: "#/components/parameters/id"}]
      responses:
        "200":
          description: The round to ask about, and what had the id.
          content:
            application/json:
              schema: {type: object, required: [round, erased], properties: {round: {type: integer}, erased: {$ref: "#/components/schemas/Names"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/erasure:
    post:
      operationId: eraseAll
      summary: Begins to erase everything that has been deleted so far.
      x-roles: [admin]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getErasure
      summary: Whether every node has done its part, and if not, what is left.
      x-roles: [admin]
      parameters:
        - {name: round, in: query, schema: {type: integer, default: 0}, description: 0 stands for all that has been begun or asked for.}
      responses:
        "200":
          description: The state.
          content:
            application/json:
              schema: {type: object, required: [done, left], properties: {done: {type: boolean}, left: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/collections:
    get:
      operationId: listCollections
      summary: The collections that the key reaches.
      x-roles: [search, hidden, write, feed, monitor, admin]
      responses:
        "200":
          description: The collections, in the order of their names.
          content:
            application/json:
              schema:
                type: object
                required: [collections]
                properties:
                  collections:
                    type: array
                    items:
                      type: object
                      required: [name, id, configuration, shards]
                      properties:
                        name: {type: string}
                        id: {type: string, description: "Unlike the name, it is never used again."}
                        configuration: {type: integer, description: "The version in force, or 0 if there is none."}
                        shards: {type: integer}
                        items: {type: integer, description: "Only for the role monitor, and only if every shard answered."}
        default: {$ref: "#/components/responses/Error"}

  /v1/collections/{collection}:
    delete:
      operationId: dropCollection
      summary: Removes a collection and all its items for good.
      x-roles: [admin]
      parameters:
        - {name: collection, in: path, required: true, schema: {type: string}}
        - {name: "yes", in: query, schema: {type: boolean}, description: It must be true.}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/keys:
    get:
      operationId: listKeys
      summary: The names and roles of the API keys.
      x-roles: [admin]
      responses:
        "200":
          description: The keys.
          content:
            application/json:
              schema:
                type: object
                required: [keys]
                properties: {keys: {type: array, items: {$ref: "#/components/schemas/Key"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createKey
      summary: Makes a key. Its secret is shown only in this answer.
      x-roles: [admin]
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Key"}}
      responses:
        "200":
          description: The secret.
          content:
            application/json:
              schema: {type: object, required: [key], properties: {key: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/keys/{name}:
    delete:
      operationId: revokeKey
      summary: Revokes a key.
      x-roles: [admin]
      parameters: [{$ref: "#/components/parameters/name"}]
      responses:
        "200":
          description: The key is revoked.
          content:
            application/json:
              schema:
                type: object
                required: [revoked, unconfirmed, refused_everywhere_by]
                properties:
                  revoked: {type: string}
                  unconfirmed: {type: array, items: {type: string}, description: The nodes that may not have heard of it.}
                  refused_everywhere_by: {type: string, format: date-time, description: When even a node that is cut off will have stopped reading and writing with the key.}
        default: {$ref: "#/components/responses/Error"}

  /v1/keys/{name}/resume:
    post:
      operationId: resumeKey
      summary: Puts a key back in force that a recovery has suspended.
      x-roles: [admin]
      parameters: [{$ref: "#/components/parameters/name"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: getStatus
      summary: The cluster's health and freshness. It is 200 also when the cluster is not healthy.
      x-roles: [monitor]
      responses:
        "200":
          description: The status.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Status"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/status/sizes:
    get:
      operationId: getSizes
      summary: What nodes, shards and fields take, and how many more items fit.
      x-roles: [monitor]
      responses:
        "200":
          description: A shard's figures are those of its largest copy, and a field's are of all copies.
          content:
            application/json:
              schema:
                type: object
                required: [partial, items, nodes, shards, fields]
                properties:
                  partial: {type: boolean}
                  items: {type: integer, format: int64}
                  more_items_fit: {type: integer, format: int64}
                  nodes:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        disk_bytes: {type: integer, format: int64}
                        disk_limit: {type: integer, format: int64}
                        memory_bytes: {type: integer, format: int64}
                        memory_limit: {type: integer, format: int64}
                  shards:
                    type: array
                    items:
                      type: object
                      properties:
                        shard: {type: integer}
                        staging_bytes: {type: integer, format: int64}
                        search_bytes: {type: integer, format: int64}
                  fields:
                    type: array
                    items:
                      type: object
                      properties:
                        field: {type: string}
                        index_bytes: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Error"}

  /v1/status/history:
    get:
      operationId: getHistory
      summary: Searches, nodes and freshness during the last hour, as the console draws them.
      x-roles: [monitor]
      parameters:
        - {name: seconds, in: query, schema: {type: integer, minimum: 1, maximum: 3600, default: 900}}
      responses:
        "200":
          description: About 150 points of equal length. A point of which nothing was recorded is left out.
          content:
            application/json:
              schema:
                type: object
                required: [from_ms, until_ms, step_ms, points]
                properties:
                  from_ms: {type: integer, format: int64}
                  until_ms: {type: integer, format: int64}
                  step_ms: {type: integer}
                  points: {type: array, items: {$ref: "#/components/schemas/HistoryPoint"}}
                  recent: {$ref: "#/components/schemas/HistoryPoint"}
        default: {$ref: "#/components/responses/Error"}

  /v1/node:
    get:
      operationId: getUsage
      summary: What this node's process uses.
      x-roles: [monitor]
      responses:
        "200":
          description: The usage.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Usage"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/node/vouch:
    post:
      operationId: vouchForDisk
      summary: Takes this node's disk as current, although its witnesses are gone. An old disk may lose writes.
      x-roles: [admin]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/recovery:
    get:
      operationId: planRecovery
      summary: Whether the control group needs a recovery, what stands in its way, and what it may lose.
      x-roles: [admin]
      responses:
        "200":
          description: What the nodes that answer show. Nothing has changed.
          content:
            application/json:
              schema:
                type: object
                required: [needed, obstacles, risks]
                properties:
                  needed: {type: boolean, description: Whether the control group has lost its majority.}
                  obstacles: {type: array, items: {type: string}, description: Why a recovery would be refused.}
                  risks: {type: array, items: {type: string}, description: What it may lose.}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: recover
      summary: Founds the control group anew from what the nodes hold. It is 409 if it is refused, and safe to repeat.
      x-roles: [admin]
      parameters:
        - {name: "yes", in: query, required: true, schema: {type: boolean}, description: Accepts the risks.}
      responses:
        "200":
          description: The new group works.
          content:
            application/json:
              schema:
                type: object
                required: [recovery, members, next_steps]
                properties:
                  recovery: {type: integer, description: The number of this recovery.}
                  members: {type: array, items: {type: string}}
                  next_steps: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: getMetrics
      summary: This node's metrics, for Prometheus.
      x-roles: [monitor]
      responses:
        "200": {description: The text format., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}

  /health/live:
    get:
      operationId: checkLiveness
      summary: 200 while the node's loop takes turns.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /health/ready:
    get:
      operationId: checkReadiness
      summary: 200 once the node has joined, has warmed up and can read the cut.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/openapi.yaml:
    get:
      operationId: getOpenApi
      summary: This file.
      security: []
      responses:
        "200": {description: OpenAPI 3.1., content: {application/yaml: {}}}

  /:
    get:
      operationId: getConsole
      summary: The web console. It asks for a key before it shows anything.
      security: []
      parameters:
        - {name: collection, in: query, schema: {type: string}, description: The collection that it shows.}
      responses:
        "200": {description: The page., content: {text/html: {}}}

  /console/{name}:
    get:
      operationId: getConsoleFile
      summary: One of the console's files.
      security: []
      parameters: [{$ref: "#/components/parameters/name"}]
      responses:
        "200": {description: The file., content: {text/javascript: {}, text/css: {}, image/svg+xml: {}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    key: {type: http, scheme: bearer}

  parameters:
    incomplete:
      name: incomplete
      in: query
      description: Switches though some items are not derived yet. Their group is pending until they are.
      schema: {type: boolean}
    reveal: {name: reveal, in: query, schema: {type: boolean}, description: Confirms a change that loosens a rule that hides items.}
    id: {name: id, in: path, required: true, schema: {type: string}, description: Percent-encoded.}
    idOfDots: {name: id, in: query, schema: {type: string}, description: "Replaces the id in the path, where a browser cannot send `.` or `..`."}
    name: {name: name, in: path, required: true, schema: {type: string}}
    node: {name: node, in: path, required: true, schema: {type: string}, description: "Its address, as host:port."}
    source: {name: source, in: path, required: true, schema: {type: string}}
    position: {name: position, in: query, schema: {type: string}, description: One letter. Without it all are meant.}
    wait_for: {name: wait_for, in: query, schema: {type: string}, description: A write's token.}
    cursor: {name: cursor, in: query, schema: {type: string}, description: "From the last page, or a fence. Without it, every item comes."}
    wait_ms: {name: wait_ms, in: query, schema: {type: integer, minimum: 0, maximum: 30000, default: 0}, description: How long to wait for a first entry.}

  requestBodies:
    Configuration:
      required: true
      content:
        application/yaml: {schema: {type: string}}

  responses:
    Load:
      description: How far the closed load has come.
      content:
        application/json:
          schema:
            type: object
            required: [state, awaited_shards]
            properties:
              state: {type: string, enum: [loading, copying, open]}
              awaited_shards: {type: array, items: {type: integer}, description: Those that were found to lack a second search copy.}
    Error:
      description: The request failed as a whole.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Error"}}
    Answers:
      description: >-
        One line for each change, with status 200 only if none failed. A request that fails as a
        whole gets an error instead.
      headers:
        Freshet-Token: {schema: {type: string}, description: Covers every line.}
        Freshet-Failed: {schema: {type: integer}, description: How many lines failed.}
        Freshet-Busy-Percent: {schema: {type: integer}, description: In a reply to bulk rows. How much of this node's cores is in use.}
      content:
        application/x-ndjson: {schema: {$ref: "#/components/schemas/Answer"}}
        application/json: {schema: {$ref: "#/components/schemas/Error"}}
    Done:
      description: What was done.
      content:
        application/json: {schema: {type: object}}
    Job:
      description: The job.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Job"}}
    ConfigurationChange:
      description: The index that serves, and any that is being built.
      content:
        application/json:
          schema:
            type: object
            required: [version, index, state]
            properties:
              version: {type: integer}
              index: {type: integer}
              state: {type: string, enum: [settled, building, switching]}
              building:
                type: object
                required: [index, percent, shards_ready, shards]
                properties:
                  index: {type: integer}
                  percent: {type: integer}
                  seconds_left: {type: integer, description: Absent until this node has seen the build move.}
                  awaits_values: {type: boolean, description: The index of a switch is built. It serves once no item would lose a value.}
                  shards_ready: {type: integer}
                  shards: {type: integer}
              next_models:
                type: array
                description: The models that are derived and not served yet. Given only in the state `settled`.
                items:
                  type: object
                  required: [group, model, needs_switch]
                  properties:
                    group: {type: string}
                    model: {type: integer}
                    owed: {type: integer, description: The items that are queued for it. Absent if a shard did not answer.}
                    needs_switch: {type: boolean, description: Whether it waits for an operator.}
              abandoned: {type: string, description: Why the last build was given up.}
    Plan:
      description: The steps from the present configuration to this one.
      content:
        application/json:
          schema:
            type: object
            required: [version, applied, index, steps]
            properties:
              version: {type: integer}
              applied: {type: boolean}
              index: {type: integer, description: The index that serves it once it is in force.}
              steps:
                type: array
                items:
                  type: object
                  required: [description, needs_rebuild]
                  properties: {description: {type: string}, needs_rebuild: {type: boolean}}
              needs_yes:
                type: boolean
                description: In a preview, whether the change loosens a rule that hides items, and so needs `reveal=true` whatever the count.
              reveals:
                type: object
                description: In a preview, how many hidden items would be served. If the count is not exact, there may be more.
                properties: {items: {type: integer}, exact: {type: boolean}}

  schemas:
    HistoryPoint:
      description: >-
        Searches and nodes are of all collections, and the delays are the worst of this one. A figure
        that was not measured is absent. `recent` covers the last ten seconds and lists every node and
        shard. Other points list the eight slowest. The slowest come first.
      type: object
      required: [at_ms, has_hole, partial, searches, nodes, silent, down, shards, behind_ms, owed_ms, source_lag_ms, troubles, collections]
      properties:
        at_ms: {type: integer, format: int64, description: "When it began, in milliseconds since 1970."}
        has_hole: {type: boolean, description: Some of its time was not recorded.}
        partial: {type: boolean, description: "Some time or shard was not measured, so a group may have been further behind."}
        searches: {$ref: "#/components/schemas/SearchFigures"}
        nodes:
          type: array
          items:
            type: object
            required: [id, searches, calls, busy, taken, stalled]
            properties:
              id: {type: string}
              searches: {$ref: "#/components/schemas/SearchFigures"}
              calls: {$ref: "#/components/schemas/CallFigures"}
              busy: {type: number, description: The share of its cores that was in use.}
              taken: {type: number, description: The share of its cores that its host or other programs took.}
              stalled: {type: number, description: The share of the time for which its main thread was held up.}
        silent: {type: array, items: {type: string}, description: Up to eight live nodes that sent no figures.}
        down: {type: array, items: {type: string}, description: Up to eight nodes that were down.}
        shards:
          type: array
          items:
            type: object
            required: [shard, unserved_ms]
            properties:
              shard: {type: integer}
              unserved_ms: {type: integer, format: int64}
        behind_ms: {type: object, additionalProperties: {type: integer, format: int64}, description: "By group, with the delay of its sources."}
        owed_ms: {type: object, additionalProperties: {type: integer, format: int64}, description: "By group, the age of its oldest lookup or derivation."}
        source_lag_ms: {type: object, additionalProperties: {type: integer, format: int64}}
        troubles:
          description: What each source, lookup or derivation said that was not simply running.
          type: object
          additionalProperties:
            type: object
            required: [node, state, detail]
            properties:
              node: {type: string}
              state: {type: string}
              detail: {type: string}
        collections: {type: object, additionalProperties: {$ref: "#/components/schemas/CallFigures"}}
    SearchFigures:
      description: Requests a second at gateways. A refusal is a 429, and a failure a 5xx.
      type: object
      required: [answered, refused, failed]
      properties:
        answered: {type: number}
        refused: {type: number}
        failed: {type: number}
        median_ms: {type: number}
        p99_ms: {type: number}
    CallFigures:
      description: The calls a second that search replicas answered, and their time with their wait.
      type: object
      required: [rate]
      properties:
        rate: {type: number}
        mean_ms: {type: number}
    BackupState:
      type: array
      items:
        type: object
        required: [kind, name, value]
        properties: {kind: {enum: [checkpoint, epoch, floors, folded, gap, import, key, letter, microseconds, read, snapshots, spelling, writer]}, name: {type: string}, value: {type: object, additionalProperties: true}}
    Version:
      oneOf:
        - {type: integer, format: int64, minimum: 0}
        - {type: array, minItems: 1, items: {type: integer, format: int64, minimum: 0}}
    Names: {type: array, items: {type: string}}
    Change:
      description: One line. It has one of version, announce, expect, add and patch, or is an as-of row.
      type: object
      required: [id]
      additionalProperties: false
      properties:
        id: {type: string}
        group: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        fields: {type: object, additionalProperties: true}
        children:
          description: For a group with `many`, in place of `fields`. By its key, each child's fields, or null to remove it.
          type: object
          additionalProperties: {type: [object, "null"]}
        complete: {type: boolean, description: "With `children`, also removes the item's other children that have lower versions."}
        announce: {$ref: "#/components/schemas/Version"}
        expect: {oneOf: [{$ref: "#/components/schemas/Version"}, {type: "null"}]}
        add: {type: object, additionalProperties: true}
        patch: {type: object, additionalProperties: true}
        delete: {const: true}
        create: {type: boolean, description: Lets a put of the owner group start a new item under a deleted id.}
        life: {description: "Which of the items that have had this id the line is for. It is a version, or an ISO 8601 time."}
        restore: {$ref: "#/components/schemas/Version", description: Only in an administrator's bulk rows.}
        writer: {type: string}
        seq: {type: integer, format: int64, minimum: 0}
    Answer:
      type: object
      required: [outcome]
      additionalProperties: false
      properties:
        outcome: {enum: [applied, duplicate, superseded, conflict, deleted, invalid, throttled, unavailable]}
        version: {$ref: "#/components/schemas/Version"}
        token: {type: string}
        fields: {type: object, additionalProperties: true, description: The stored value on a conflict.}
        line: {type: integer, description: The number of a line that failed.}
        reason: {type: string}
    Record:
      type: object
      required: [id, groups]
      additionalProperties: false
      properties:
        id: {type: string}
        groups:
          type: object
          additionalProperties:
            type: object
            additionalProperties: false
            properties:
              version: {$ref: "#/components/schemas/Version"}
              fields: {type: object, additionalProperties: true}
              pending: {$ref: "#/components/schemas/Version"}
              stale: {const: true}
        lagging: {const: true, description: In a get.}
        lagging_shards: {type: array, items: {type: integer}, description: In a get.}
        stale_sources: {$ref: "#/components/schemas/StaleSources"}
        score: {type: number, description: In a search hit.}
        sort_values: {type: array, items: {}, description: In a search hit.}
        highlights:
          description: In a search hit.
          type: object
          additionalProperties:
            type: array
            items: {type: object, required: [text, match], properties: {text: {type: string}, match: {type: boolean}}}
        explanation: {type: object, additionalProperties: true, description: In a search hit.}
        visibility: {enum: [visible, hidden, deleted], description: In the feed.}
        hidden: {const: true, description: In a get or a search hit with include_hidden.}
    StagingRow:
      type: object
      required: [id, groups]
      additionalProperties: false
      properties:
        id: {type: string}
        deleted: {const: true}
        version: {$ref: "#/components/schemas/Version"}
        groups:
          type: object
          additionalProperties:
            type: object
            additionalProperties: false
            properties:
              version: {$ref: "#/components/schemas/Version"}
              fields: {type: object, additionalProperties: true}
              owed: {$ref: "#/components/schemas/Version"}
              source_version: {$ref: "#/components/schemas/Version"}
              withdrawn: {const: true}
    Notice:
      type: object
      required: [id, group, version]
      additionalProperties: false
      properties:
        id: {type: string}
        group: {type: string}
        version: {$ref: "#/components/schemas/Version"}
    Query:
      description: docs/reference/search.md explains each key.
      type: object
      properties:
        q: {type: string}
        match: {enum: [all, any, best]}
        min_match: {type: number, description: The share of the words that must match.}
        suggest: {type: boolean}
        include_hidden: {type: boolean, description: It needs the role hidden.}
        explain: {type: boolean}
        search_in: {description: "A list of text fields, or each with its weight."}
        without: {type: string}
        prefix: {type: boolean}
        typos: {type: boolean}
        filter: {$ref: "#/components/schemas/Filter"}
        query: {$ref: "#/components/schemas/Tree"}
        post_filter: {$ref: "#/components/schemas/Filter"}
        aggregations: {type: object, additionalProperties: {$ref: "#/components/schemas/Aggregation"}}
        boost:
          type: object
          additionalProperties:
            type: object
            properties: {weight: {type: number}, min: {}, max: {}, half: {}, half_life: {type: string}, origin: {}}
        boost_when: {type: array, items: {type: object, required: [filter, factor], properties: {filter: {$ref: "#/components/schemas/Filter"}, factor: {type: number}}}}
        pin: {type: array, items: {type: string}}
        collapse: {type: object, required: [field], properties: {field: {type: string}, limit: {type: integer}, join_missing: {type: boolean}}}
        rerank:
          type: object
          required: [score]
          properties:
            score: {type: string, description: An expression over fields and scores.}
            top: {type: integer, minimum: 1, maximum: 1000, default: 100}
        vector:
          type: object
          required: [field]
          properties:
            field: {type: string}
            values: {type: array, items: {type: number}}
            id: {type: string, description: "In place of values: the item whose neighbours are wanted."}
        profile: {type: boolean}
        sort: {type: array, items: {description: "A key such as `engagement.views:desc`, or an object with its settings."}}
        sort_values: {type: boolean}
        limit: {type: integer}
        offset: {type: integer}
        after: {description: "The `next` of the page before, or a list of sort values."}
        count: {type: boolean}
        facets: {description: "A list of fields, or each with its settings."}
        highlight: {description: "A list of fields, or each with its settings."}
        fields: {$ref: "#/components/schemas/Names"}
        wait_for: {description: "A token, or a list of them."}
        timeout_ms: {type: integer}
        max_lag_ms: {$ref: "#/components/schemas/MaxLag"}
        partial: {type: boolean}
    Filter:
      description: Conditions by the names of fields, which must all hold. A list of such objects is taken too.
      type: object
      additionalProperties: true
    Tree:
      description: A node of a query tree. docs/reference/queries.md explains each key.
      type: object
      properties:
        words: {type: string}
        phrase: {type: string}
        pattern: {type: string}
        in: {description: "A text field, a list of them, or each with its weight."}
        at_least: {type: integer}
        prefix: {type: boolean}
        typos: {description: "True, or an object with the settings."}
        slop: {type: integer}
        joined: {type: boolean}
        filter: {$ref: "#/components/schemas/Filter"}
        all: {type: array, items: {$ref: "#/components/schemas/Tree"}}
        any: {type: array, items: {$ref: "#/components/schemas/Tree"}}
        none: {type: array, items: {$ref: "#/components/schemas/Tree"}}
        best: {type: array, items: {$ref: "#/components/schemas/Tree"}}
        others: {type: number}
        query: {$ref: "#/components/schemas/Tree"}
        functions: {type: array, items: {type: object, additionalProperties: true}}
        among_functions: {type: string}
        with_score: {type: string}
        max: {type: number}
        weight: {type: number}
    Aggregation:
      description: It has one of the first five keys. docs/reference/aggregations.md explains each.
      type: object
      properties:
        stats: {type: string}
        values: {type: string}
        histogram: {type: string}
        ranges: {type: string}
        filters: {type: object, additionalProperties: {$ref: "#/components/schemas/Filter"}}
        size: {type: integer}
        depth: {type: integer}
        include: {}
        exclude: {}
        order: {}
        min_count: {type: integer}
        missing: {}
        interval: {}
        offset: {}
        time_zone: {type: string}
        from: {}
        to: {}
        between: {type: object, additionalProperties: {type: object, properties: {from: {}, to: {}}}}
        ignore_query: {type: boolean}
        aggregations: {type: object, additionalProperties: {$ref: "#/components/schemas/Aggregation"}}
    Aggregated:
      description: The figures of `stats`, or the buckets of another aggregation.
      type: object
      additionalProperties: false
      properties:
        count: {type: integer, format: int64}
        min: {}
        max: {}
        avg: {}
        sum: {type: number}
        others: {type: integer, format: int64}
        exact: {type: boolean}
        buckets:
          type: array
          items:
            type: object
            required: [key, count]
            properties:
              key: {}
              count: {type: integer, format: int64}
              aggregations: {type: object, additionalProperties: {$ref: "#/components/schemas/Aggregated"}}
    Facet:
      type: object
      required: [buckets, exact]
      properties:
        exact: {type: boolean}
        buckets:
          type: array
          items: {type: object, required: [count], properties: {value: {}, from: {}, to: {}, count: {type: integer, format: int64}}}
    MaxLag:
      description: Fails with `stale` if any source or shard may be further behind, or a source has a gap.
      type: integer
      minimum: 1
    StaleSources:
      description: The sources that are over 5 s behind or have a gap. It is left out if there are none.
      type: array
      items: {type: string}
    SearchReply:
      type: object
      required: [hits, cut]
      properties:
        hits: {type: array, items: {$ref: "#/components/schemas/Record"}}
        cut: {type: string}
        next: {type: string}
        total: {type: integer, format: int64}
        facets: {type: object, additionalProperties: {$ref: "#/components/schemas/Facet"}}
        aggregations: {type: object, additionalProperties: {$ref: "#/components/schemas/Aggregated"}}
        partial: {const: true}
        missing_shards: {type: array, items: {type: integer}}
        lagging: {const: true}
        lagging_shards: {type: array, items: {type: integer}}
        stale_sources: {$ref: "#/components/schemas/StaleSources"}
        provisional_scores: {const: true}
        suggestion: {type: string}
        profile: {type: object, additionalProperties: true, description: Milliseconds by stage and by node.}
        took_ms: {type: number}
        request_id: {$ref: "#/components/schemas/RequestId"}
    RequestId:
      description: The trace id of the request's `traceparent` header, or else random. Every reply has it in `X-Request-Id`.
      type: string
      pattern: "^[0-9a-f]{32}$"
    Job:
      type: object
      required: [name, group, input, state, rows, progress, outcomes, updated_at]
      additionalProperties: false
      properties:
        name: {type: string}
        group: {type: string}
        input: {type: string}
        state: {enum: [running, done, cancelled, failed]}
        error: {type: string}
        rows: {type: integer, description: "As last reported. Unless the job is done, more may have been written."}
        progress: {type: number, minimum: 0, maximum: 1}
        outcomes: {type: object, additionalProperties: {type: integer}}
        token: {type: string}
        reload: {type: string}
        step: {type: string, description: "What a backup or a restore is doing. Their group is empty."}
        seconds_left: {type: integer}
        updated_at: {type: string, format: date-time}
    GroupsAndFields:
      type: object
      required: [version, owner, groups]
      additionalProperties: false
      properties:
        version: {type: integer}
        owner: {type: string}
        groups:
          type: object
          additionalProperties:
            type: object
            additionalProperties: false
            properties:
              versions: {enum: [source, staging]}
              connector: {type: string, description: "The type of the source that fills the group, or lookup."}
              fields:
                type: object
                additionalProperties: {enum: [text, keyword, long, double, boolean, timestamp, geo_point, vector, json]}
              can_hide: {type: array, items: {type: string}, description: The fields whose values can hide an item.}
              links: {type: array, items: {type: string}, description: The fields that name the parent of a linked group.}
              serve: {type: array, items: {type: string}, description: The fields between whose times an item is served.}
              serve_from: {type: array, items: {type: string}, description: The one of those from whose time it is served.}
              time_zones: {type: object, additionalProperties: {type: string}, description: The time_zone of each field that has one.}
              hide_when:
                type: object
                description: By field, the values that hide an item.
                additionalProperties: {type: array, items: {}}
    Key:
      type: object
      required: [name, roles]
      additionalProperties: false
      properties:
        name: {type: string}
        roles: {type: array, items: {enum: [search, hidden, write, feed, monitor, admin]}}
        groups: {$ref: "#/components/schemas/Names"}
        filter: {type: object, additionalProperties: true, description: "As in a search. The key reads only the items that pass it."}
        fields: {$ref: "#/components/schemas/Names"}
        collections: {$ref: "#/components/schemas/Names"}
        suspended: {type: boolean, readOnly: true, description: Present while a recovery keeps the key out of force.}
    Source:
      type: object
      required: [name, kind, state]
      properties:
        name: {type: string}
        kind: {type: string}
        node: {type: string}
        state: {type: string}
        detail: {type: string}
        changes: {type: integer}
        dead_letters: {type: integer}
        lag_ms: {type: integer, description: Staging holds every older change of a connector. Absent if unknown.}
        gaps:
          type: array
          items:
            type: object
            properties:
              group: {type: string}
              reason: {type: string}
              since: {type: string}
              closes: {type: boolean, description: Whether searches and gets are refused because of it.}
        problems: {type: array, items: {type: string}, description: What needs an operator although changes flow.}
        notes: {type: array, items: {type: string}, description: "What an operator should know, though the cluster counts as healthy."}
    DeadLetter:
      type: object
      required: [source, position, reason, event, at]
      properties:
        source: {type: string}
        position: {type: string}
        item: {type: string}
        reason: {type: string}
        event: {type: string}
        at: {type: string, format: date-time}
    Upgrade:
      type: object
      additionalProperties: false
      required: [level, target_level, obstacles, nodes]
      properties:
        level: {type: integer, description: The level whose formats the nodes write.}
        target_level: {type: integer, description: It is above `level` while an upgrade is unfinished.}
        unfinished: {type: boolean}
        obstacles: {$ref: "#/components/schemas/Names"}
        nodes:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              id: {type: string}
              release: {type: string}
              oldest_level: {type: integer}
              newest_level: {type: integer}
              alive: {type: boolean}

    Usage:
      type: object
      additionalProperties: false
      properties:
        id: {type: string}
        cpu_seconds: {type: number}
        heap_used_bytes: {type: integer}
        uptime_seconds: {type: number}
        outcomes: {type: object, additionalProperties: {type: integer}, description: Of the lines that this gateway has answered.}
        sent_messages: {type: object, additionalProperties: {type: integer}, description: "To other nodes, by method."}
        sent_bytes: {type: integer, description: To other nodes.}
        log_fsyncs: {type: integer}
        machine:
          type: object
          description: What the whole machine has used since it booted. Empty except on Linux.
          properties:
            cpu_seconds: {type: number}
            sent_tcp_segments: {type: integer}
    Status:
      type: object
      required: [healthy, problems, cluster, configuration, items, node, nodes, shards, groups, sources]
      additionalProperties: false
      properties:
        healthy: {type: boolean}
        partial: {type: boolean, description: The items and groups leave out a shard that did not answer or changes that a new leader cannot date.}
        problems: {$ref: "#/components/schemas/Names"}
        warnings: {type: array, items: {type: string}, description: "Slow nodes, slow disks and links that lose packets. They leave the cluster healthy."}
        cluster: {type: string}
        configuration: {type: integer}
        items: {type: integer}
        node: {$ref: "#/components/schemas/Usage"}
        control:
          type: object
          additionalProperties: false
          properties:
            leader: {type: string}
            staging_copies: {type: integer}
            search_copies: {type: integer}
            moving: {type: integer}
            level: {type: integer}
            target_level: {type: integer, description: It is above `level` while an upgrade is unfinished.}
        splitting:
          type: object
          additionalProperties: false
          properties:
            automatic: {type: boolean}
            shards_wanted: {type: integer}
            splits:
              type: array
              items:
                type: object
                additionalProperties: false
                properties:
                  parent: {type: integer}
                  child: {type: integer}
                  stage: {type: string, enum: [founding, copying, taking_over, dropping]}
                  seconds_left: {type: integer, description: Of the stage. Absent until this node has seen it move.}
                  progress: {type: number}
        nodes:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              id: {type: string}
              url: {type: string}
              roles: {$ref: "#/components/schemas/Names"}
              zone: {type: string}
              alive: {type: boolean}
              draining: {type: boolean}
              duties_left: {type: array, items: {type: string}, description: "Only for a draining node. It may be stopped once there are none."}
              speed: {type: integer, description: "How fast one of its cores is, to compare with other nodes."}
              release: {type: string}
              slow: {type: boolean, description: "It is much slower than most nodes, and is given less."}
        shards:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              shard: {type: integer}
              leader: {type: string}
              head: {type: integer}
              cut: {type: integer}
              items: {type: integer}
              staging: {$ref: "#/components/schemas/Names"}
              search: {$ref: "#/components/schemas/Names"}
        groups:
          type: object
          additionalProperties:
            type: object
            additionalProperties: false
            properties:
              unserved_ms: {type: integer, description: Every change acknowledged longer ago is searchable.}
              owed: {type: integer}
              owed_ms: {type: integer}
              behind_ms: {type: integer, description: "`unserved_ms` plus the delay of its sources. Absent if that is unknown."}
              sources: {type: array, items: {type: string}, description: The connectors that fill it.}
        sources: {type: array, items: {$ref: "#/components/schemas/Source"}}
        collections:
          type: array
          description: At the plain path, the other collections that the key reaches, if the cluster has any.
          items:
            type: object
            properties:
              name: {type: string}
              healthy: {type: boolean}
              partial: {type: boolean}
              items: {type: integer}
              shards: {type: integer}
              configuration: {type: integer}
        source_audits:
          type: array
          description: Each group's background audit against its source. The counts are of all its passes.
          items:
            type: object
            required: [group, passes, since_pass_ms, compared, unchecked, repaired]
            properties:
              group: {type: string}
              passes: {type: integer}
              since_pass_ms: {type: integer, description: "Since the last whole pass ended, or the first began."}
              compared: {type: integer}
              unchecked: {type: integer}
              repaired: {type: integer}
              last_repaired: {type: string}
              problem: {type: string, description: What went wrong with the last page.}
    Error:
      type: object
      required: [error]
      additionalProperties: false
      properties:
        lagging: {const: true, description: In a get's 404.}
        lagging_shards: {type: array, items: {type: integer}, description: In a get's 404.}
        stale_sources: {$ref: "#/components/schemas/StaleSources"}
        error:
          type: object
          required: [code, message, retry, docs]
          additionalProperties: false
          properties:
            code:
              enum: [invalid, unauthenticated, forbidden, not_found, unknown_collection, method_not_allowed, too_slow, conflict,
                     outdated, too_large, throttled, internal, unavailable, stale, timeout]
            message: {type: string}
            retry: {type: boolean}
            docs: {type: string}
