# The API's router and its OpenAPI document

**Problem.** An endpoint was written in up to five places: a `match` on path segments, three lists of path prefixes (query
parameters, unconfirmed tokens, node records), and a JSON document of 1,521 lines. A test compared the field names of
responses, but not of requests, and the descriptions had drifted from the types' comments in both directions. A node is one of
thousands of processes on a machine, so the replacement must cost an idle node almost no memory.

**Decision.** `api/routes.rs` has one entry for each endpoint. `matchit`, the router of axum, selects it. The types of the
handler's inputs and result determine both the parsing and the document, and `schemars` derives their schemas. The router is
built at the first request, and the document at the first request for it, which takes 4 ms.

| option | result |
| --- | --- |
| `matchit` and `schemars` | Chosen. Measured below |
| axum | Read, not built. Its rejections are plain text, and it answers 405 where the API documents 404, so the three extractors and the fallback would still be ours. `ApiError` cannot implement `IntoResponse` outside its own crate, and the pipeline reads hyper's `Incoming` |
| axum with utoipa | Read, not built. Each handler repeats its types in an attribute that the compiler does not compare with its signature |
| axum with aide | Not built. Its current release is an alpha |
| A generated file in the repository | Every edit of a comment would need a regeneration, and parallel changes would conflict in it |

`sablewire experiment idle --nodes 300 --duration-ms 2000`, release builds, on two cores of a busy machine, alternately:

| private memory for each node, MiB | before | after |
| --- | --- | --- |
| mean | 1.35, 1.35, 1.35 | 1.38, 1.38, 1.38 |
| maximum | 1.65, 1.65, 1.66 | 1.73, 1.71, 1.71 |

The limit is 4 MiB. The executable grew from 32.1 to 33.0 MB. The main figure was not measured: its load passes the router once for each
node, as one pipeline request.

The generated document passes `openapi-spec-validator`, and has the same 36 operations, ids, scopes and parameters as the old
one. Every schema keeps its name and fields, except that `Event` now has one alternative for each type.

**One change of behaviour.** A `POST` to an unknown path with a narrow token gets 404, where it got 403.
