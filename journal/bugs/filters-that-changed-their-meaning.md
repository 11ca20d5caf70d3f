# Filters that silently meant something else

**Found by** the independent check of queries, as leads. Each one reproduced in a test.

| Symptom | Cause | Fix |
|---|---|---|
| The command-line filter `user.id==X` found nothing | It was `=` with the value `=X`. So were `k!==v`, `k<>v`, `k=>5` and the space in `k = v` parts of a value | `==`, `!==` and `<>` are operators. `===`, and `=>` or `=<` before a number, are usage errors. Spaces may surround an operator |
| Jaeger v3 ignored `query.attributes[KEY]=VALUE` and returned every trace | Only the JSON form was read, and unknown parameters were ignored | That form filters, and any unknown `query.` parameter is a 400 |
| The tag `service.name` missed an event's attribute | The service index served it, and knows only the first source | A tag never uses that index |
| The tag `user.id` with an empty value got a 400, although a span displays it | An empty value has no subject digest | Such a value is compared as an ordinary attribute |

**Wrong guess.** The report said that `query.attributes` is ignored. Its documented JSON form worked.

**Tests.** `TestParseFilter`, `FuzzParseFilter`, and `JaegerIndexedKeys` in `TestCompatibleAPIsFindWhatTheyDisplay`.

**Cost.** A search by the tag `service.name` scans; the parameter `service` still uses the index. A value that starts with `=` is now written `k = =v`.
