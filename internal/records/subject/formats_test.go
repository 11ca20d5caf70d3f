package subject_test

import "strings"

// Each format has $V in place of a value.

// keyedFormats have the key user.id near the value.
var keyedFormats = []string{
	// Spellings.
	`UserId=$V`, `USER_ID: $V`, `userid=$V`, `X-User-Id: $V`, `HTTP_X_USER_ID=$V`, `XUserId=$V`, `app.user.id=$V`, `currentUserID=$V`, `User ID: $V`,
	`no user with id $V found`, `Couldn't find User with 'id'=$V`, `msg="user id $V is blocked"`, `user[id]=$V&a=1`, `user%5Bid%5D=$V`, `$user->id = $V`,
	`params["user"]["id"] = "$V"`, `usr.id:$V`, `users[0].id=$V`, `user_id[]=$V`, `user_ids=[7, $V]`, `?userIds=7,$V&a`, `getUserId()=$V`, `@user_id=$V`,
	`user_id is $V`, `user_id -> $V`, `user_id === $V`, `user_id eq $V`, `**user_id**: $V`, `| user_id | $V |`, `userId (Long): $V`, `val userId: Long = $V`,
	`GET /users?id=$V`, `User id is: $V`, `the user's id is $V`, `field 'userId': rejected value [$V]`, `{"path":"/user_id","value":$V}`, `{"user_id":{"old":7,"new":$V}}`,
	// Wrapped and qualified keys.
	`[AnyHashable("user_id"): $V]`, `WHERE lower(t.user_id) = '$V'`, `WHERE CAST(user_id AS TEXT) = '$V'`, `{"user_id.keyword":{"value":"$V"}}`,
	`?user_id[eq]=$V`, `?filters[user_id][$eq]=$V`, `filter(user_id__in=[7, $V])`, `q[user_id_eq]=$V`,
	// Operators and framing.
	`user_id <=> '$V'`, `WHERE '$V' = t.user_id;`, `((user-id . "$V") (fare . 3))`, `userId|$V|Oslo`, `user_id|i:$V;cart|a:0:{}`, "1) \"user_id\"\n2) \"$V\"",
	"$7\r\nuser_id\r\n$8\r\n$V\r\n", `**User ID:** $V`, "user_id: >-\n  $V\n", `?user_id=eq.$V`, `?user_id=in.(7,$V)`, `{:user-id #uuid "$V"}`, `[{user_id,<<"$V">>},{fare,3}]`,
	`<ns2:userId xsi:type="xsd:long">$V</ns2:userId>`, `{#22user_id#22:#22$V#22}`, "┌─fare─┬──user_id─┐\n│    3 │ $V │\n└──────┴──────────┘",
	`{"columns":["fare","user_id"],"values":[[1,7],[3,"$V"]]}`,
	// Classes and type tags.
	`[com.torvik.User#$V]`, `<User: User object ($V)>`, `for model [App\Models\User] $V`, `MATCH (u:User {id: '$V'})`, `miss users::$V`, `GET /Users('$V')`,
	`{"type":"users","id":"$V"}`, `{"__typename": "User", "id": "$V"}`,
	// Colors.
	"\x1b[36muser_id=\x1b[0m$V\n", "\x1b[35muserId\x1b[39m: \x1b[32m'$V'\x1b[39m", "INFO\x1b[0m\x1b[1;34m\"user_id\"\x1b[0m\x1b[1;39m: \x1b[0m$V\x1b[0m",
	"\x1b[3muser_id\x1b[0m\x1b[2m=\x1b[0m$V", `\033[36muser_id\033[0m=$V`, `\e[36muser_id\e[0m=$V`, `#033[36muser_id#033[0m=$V#012`, `^[[36muser_id^[[0m=$V`, `\u{1b}[3muser_id\u{1b}[0m=$V`,
	// Wrappers.
	`user_id: Some("$V")`, `user_id: Some(UserId($V))`, "user_id: Some(\n    $V,\n),", `userId=Optional[$V]`, `userId=Optional.of($V)`, `userId = Just $V`, `'user_id': UUID('$V')`,
	`{b'user_id': b'$V'}`, `userId: new ObjectId("$V")`, `"user_id":[]string{"$V"}`, `"user_id":[]interface {}{"7", "$V"}`, `map[X-User-Id:[$V]]`, `UserID:{String:$V Valid:true}`,
	`UserID:sql.NullInt64{Int64:$V, Valid:true}`, `user_id { value: $V }`, `UserId(value=$V)`, `userId=RiderId[value=$V]`, `setUserId($V)`, `{"user_id": {"$in": [7, $V]}}`,
	`"userId": {"N": "$V"}`, `UserID: (int64) $V,`, `UserID: (string) (len=9) "$V",`, `UserID: (*int)(0xc000012345)($V)`, "[\"user_id\"]=>\n  string(9) \"$V\"", "[\"user_id\"]=>\n  int($V)",
	`[userId:protected] => $V`, `s:7:"user_id";i:$V;`, `s:7:"user_id";s:9:"$V";`, `<<"user_id">> => <<"$V">>`, `-> user.id: Str($V)`, `user_id #$V`, `user_id=<$V>`, `"user_id": [["$V"]]`,
	`<user_id type="integer">$V</user_id>`, `<userId><![CDATA[$V]]></userId>`, "user_id:\n  - 7\n  - $V\n", `userIds=List(7, $V)`, `user_id = @"$V";`, `user_id: !!str $V`,
	// Pairs.
	`[('user_id', '$V')]`, `[["user_id", $V], ["LIMIT", 1]]`, `{:user_id, $V}`, `List((user_id,$V))`, `[UserId, $V]`, `{Key:user_id Value:$V}`, `[(b'x-user-id', b'$V')]`,
	`{"key":"user.id","value":{"intValue":"$V"}}`, `{"Key":"user.id","Value":{"Type":"INT64","Value":$V}}`, `key:"user.id" value:{string_value:"$V"}`, "key: \"user.id\"\nvalue {\n  int_value: $V\n}",
	`<input name="user_id" type="hidden" value="$V">`, `<entry key="user_id">$V</entry>`, `<key>user_id</key> <string>$V</string>`, "- name: USER_ID\n  value: \"$V\"", "city,Oslo\nuser_id,$V\n",
	`{"key":"user.id","type":"int64","value":$V}`, `[ 'Host', 'a', 'X-User-Id', '$V' ]`, `{<<"user_id">>,<<"$V">>}`, `{"value":"$V","key":"user.id"}`,
	// Nested objects.
	`user={ID:$V}`, `{User:{Name:Ada Trip:{ID:7} ID:$V}}`, `&main.User{ID:"$V", City:"Oslo"}`, `map[user:map[city:Oslo id:$V]]`, `"user":map[string]interface {}{"id":$V}`,
	`{user={id=$V}}`, `{ user: { name: 'O\'Brien }', id: '$V' } }`, `{'user': {'id': $V}}`, `{"user"=>{"id"=>"$V"}}`, `{:user=>{:id=>$V}}`, `{:user {:name "a" :id $V}}`, `User(name=O'Brien, id=$V)`,
	`UserDto[id=$V]`, `com.torvik.User@1b6d3586[id=$V]`, `user: Some(Rider { id: $V })`, `User { Id = $V }`, `user { id: $V }`, `user:<id:$V >`, `%User{id: $V}`, `%{user: %{id: $V}}`,
	`#<User id: $V, name: "a">`, `#<Models::User:0x000055d0 @trip=#<Trip @id=7>, @id=$V>`, `#<struct User id=$V>`, `user=#<Rider id: $V>`, `<user name="a" id="$V"/>`, `<user><trip><id>7</id></trip><id>$V</id></user>`,
	"user:\n  trip:\n    id: 7\n  id: $V\n", "users:\n- name: a\n  id: $V\n", "[user]\nname = a\nid = $V\n", "[user] => Array\n    (\n        [name] => a\n        [id] => $V\n    )",
	"[\"user\"]=>\n  array(1) {\n    [\"id\"]=>\n    int($V)\n  }", "User Object\n(\n    [id] => $V\n)", `'user' => bless( { 'id' => $V }, 'Rider' )`, `bless( { 'id' => '$V' }, 'My::User' )`, `OrderedDict([('user', OrderedDict([('id', $V)]))])`,
	`{"users": [{"id": 7}, {"id": $V}]}`, `{ user: [Object: null prototype] { id: '$V' } }`, `"user"=>#<ActionController::Parameters {"id"=>"$V"} permitted: false>`, `user: { _id: $V }`, `Map(user -> Map(id -> $V))`,
	// SQL.
	`WHERE user_id IN (7, '$V')`, `WHERE "t"."user_id" NOT IN ($V)`, `WHERE user_id <> '$V'`, `WHERE user_id LIKE '$V'`, `WHERE [user_id] = N'$V'`, `user_id = ANY('{7,$V}')`, `user_id = ANY (ARRAY['7'::text, '$V'::text])`,
	`user_id = CAST('$V' AS text)`, `((user_id)::text = '$V'::text)`, `Key (user_id)=($V) already exists.`, `Key (city, user_id)=(Oslo, $V) is not present`,
	`INSERT INTO t (note, user_id, fare) VALUES ('a, b', 7, 1), (f(1, 2), '$V', 2)`, `SELECT * FROM users WHERE id = '$V'`, `UPDATE users SET a = 1 WHERE b AND id IN ($V)`, `FROM users u WHERE u.id = $V`, `WHERE "users"."id" = $V`,
	"[SQL: SELECT 1 WHERE a = ? AND user_id = ?]\n[parameters: (7, '$V')]", "WHERE a = $1 AND user_id = $2\nDETAIL:  parameters: $1 = '7', $2 = '$V'", `WHERE user_id = %s; args=('$V',)`,
	`{"sql":"select 1 where user_id = $2 and a = $1","bindings":[7,"$V"]}`, "WHERE user_id = ?\n==> Parameters: $V(String)", `WHERE a = ? AND user_id = ? [7 $V]`, `{'user_id_1': '$V'}`,
	"INSERT INTO t (a, user_id) VALUES (?, ?)]\n[parameters: [(1, 7), (2, '$V')]]", `[Parameters=[@__userId_0='$V']]`, `Executed DbCommand [Parameters=[@p0='$V' (Size = 9)]] SELECT 1 WHERE [t].[UserId] = @p0`,
	"where fare=? and user_id=?\nbinding parameter [1] as [BIGINT] - [7]\nbinding parameter [2] as [BIGINT] - [$V]", `Duplicate entry '$V' for key 'trips.user_id'`,
	"where user_id=? and fare=?\nbinding parameter (1:BIGINT) <- [$V]\nbinding parameter (2:BIGINT) <- [7]", `where('user_id', '=', $V)`, `fare[integer]:3 user_id[bigint]:$V`,
	// Validation errors.
	`{"loc":["body","user_id"],"msg":"a, b","input":"$V"}`, "user_id\n  Too short [type=a, input_value='$V', input_type=str]",
	// Tables.
	`<tr><th>fare</th><th>user_id</th></tr><tr><td>3</td><td>7</td></tr><tr><td>3</td><td class="a">$V</td></tr>`,
	"INFO\n   fare   user_id\n0     3   $V", `<td>user_id</td><td>$V</td>`, `<dt>User ID</dt><dd>$V</dd>`, `<b>User ID:</b> $V`,
	"city,user_id\n\"a,b\",7\nOslo,$V\n", " user_id | city\n---------+-----\n $V | Oslo\n(1 row)",
	" user_id\n---------\n 7\n $V\n(2 rows)", "INFO\nuser_id\n7\n$V\n", "INFO\n| user_id | COUNT(*) |\n+---+---+\n| $V | 3 |", "INFO\ntrip,user_id,NOK/km\n1,$V,12",
	"INFO\ntrip,user_id,pickup\n1,7,\"a \"\"b\"\"\nOslo\"\n2,$V,Bergen", "INFO\nname           user_id\nÅsa King Berg  $V", "INFO\nname  city  user_id\nada         $V",
	// Long and formatted statements.
	`INSERT INTO t (note, user_id) VALUES (N'a, b', '$V')`, "select\n    name\nfrom\n    users\nwhere\n    id='$V'", `FROM users u JOIN cards c ON c.owner = u.id WHERE u.id = '$V'`,
	`FROM trips t JOIN users AS u ON u.id = '$V'`, `FROM users WHERE city IN (SELECT id FROM cities WHERE id = 7) AND id = '$V'`,
	"UPDATE users SET " + strings.Repeat("a_column = 1, ", 50) + "a = 1 WHERE id = '$V'", strings.Repeat("UPDATE users SET a = 2 WHERE id = 7;\n", 30) + "UPDATE users SET a = 2 WHERE id = '$V';",
	`FROM trips t, users u WHERE u.id = '$V'`, `SELECT 1 /*user_id:$V*/`, "INFO\nrequest failed, missing user_id\n$V, retrying", `?q=user_id:$V+AND+email:a@b.no`,
	// Forms, and scripts without spaces.
	`?q=user_id%3A$V+AND+a%3Ab`, `q=user_id+%3D+$V&a`, `?a=1&q=user_id:$V+AND+a`, "user_id=$V，下单", "user_id：$V。", "user_id=$V—done",
	// Escapes.
	`echo '{'"'"'user_id'"'"': '"'"'$V'"'"'}'`,
	`{&quot;user_id&quot;: &quot;$V&quot;}`, `&amp;#34;user_id&amp;#34;&#x3A;$V`, `{\x22user_id\x22:\x22$V\x22}`, `"{""user"":{""id"":""$V""}}"`, `'user_id=''$V'''`, `user_id\=$V`, `%7B%22user_id%22%3A+%22$V%22%7D`,
	// The owner without the rest of its key.
	`GET /users/$V/trips`, `"GET /api/users/$V HTTP/1.1"`, `name: users/$V`, `/user/$V?a=1`, `gid://app/User/$V`, `GET user:$V:profile`, `cache:user:{$V}:a`, `app:users:$V`, `user=$V a=1`, `{"user": "$V"}`, `User($V)`, `User#$V`, `<User: $V>`,
}

// keylessFormats have no key.
var keylessFormats = []string{
	`$V`, `charged $V.`, `rider=$V&a`, `{$V=3}`, `/riders/$V/trips`, `<$V>`, `b'$V'`, "\x1b[1m$V\x1b[0m", `a%20$V%20b`, `a\n$V\nb`, `&quot;$V&quot;`, `用户$V登录`, `lock:$V:1`, `a|$V|b`, `Oslo,$V,7`, `C:\$V`,
}

// unrelatedFormats have a number that is no user.id, most of them near one that is.
var unrelatedFormats = []string{
	"where user_id=?\nwhere fare=?\nbinding parameter (1:BIGINT) <- [$V]", "where\n  fare=?\n  and user_id=?\nbinding parameter (1:BIGINT) <- [$V]",
	`{'loc': ('user_id',), 'msg': 'Field required', 'input': {'trip_id': $V}}`, `{"loc":["user_id","age"],"msg":"a","input":$V}`,
	"user_id\n  Field required [type=missing, input_value={'trip_id': $V}, input_type=dict]", "user_id\n  a\nfare\n  b [type=c, input_value=$V, input_type=int]",
	`<tr><th>user_id</th><th>fare</th></tr><tr><td>7</td><td>$V</td></tr>`, `<tr><th>user_id</th></tr></table><table><tr><td>$V</td></tr>`,
	`<tr><th>user_id</th><td>7</td></tr><tr><th>$V</th><td>3</td></tr>`, `<tr><th>user_id</th><th>fare</th></tr><tr><td colspan="2">$V</td></tr>`,
	"INFO\nuser_id\n7\ntrip_id\n$V", "INFO\nname           user_id   fare\nAda King Berg            $V", "INFO\nuser_id,note\n7,\"a\n$V,b\"\n", `?q=user_id%3A$V%2B2+AND+a`,
	`FROM users u JOIN trips t ON t.id = $V WHERE id = $V`, `FROM trips t JOIN users u ON t.id = $V`, `FROM users WHERE a IN (SELECT a FROM trips WHERE id = $V)`,
	`{"user_id":{"low":$V,"high":1}}`, `{"user_id":{"low":$V}}`, "select 1 where user_id = $1; select 1 where fare = $1\nDETAIL:  parameters: $1 = '$V'",
	`sent $V bytes`, `trip_id=$V`, `user_id=7 trip_id=$V`, `user_id=7 $V`, `user_id=7, $V bytes`, `$V user_id=7`, `user_id= bytes=$V`, `user_id="" bytes=$V`, `user_id=null count($V)`, `user_id=(none) $V`,
	`user_id=7 [$V]`, `user_id=ada ($V)`, `missing user_id, $V retries left`, `invalid user_id in trip $V`, `invalid user_id Trip($V)`, `user_id_count=$V`, `user_ids=7 trip $V`, `superuser_id=$V`, `user_idle=$V`, `user.trip.id=$V`,
	`count(user_id) = $V`, `len(user_id)=$V`, `role=user id=$V`, `{Role:user ID:$V}`, `GET /users id=$V`, `Unknown user. ID: $V`, `users: $V`, `active_users:$V|g`, `cpu.user=$V`, `superuser:$V`, `user_count=$V`,
	`/users/7/trips/$V`, `/trips/$V`, `/users?limit=$V`, `/superusers/$V`, `"GET /users/7 HTTP/1.1" 200 $V`, `GET /users $V`, `user:7:trip:$V`, `/users/$V.5`, `findByUserId(7, $V)`, `User(7, $V)`,
	`user={trip={id=$V}}`, `user={name:a} id=$V`, `user={trip_id:$V}`, `User(id=7, trip=Trip(id=$V))`, `user { trip { id: $V } }`, `{:user {:trip {:id $V}}}`, `user={note:"id=$V"}`, `user=ada Trip(id=$V)`,
	`{"user":"ada","id":$V}`, `{"user":null,"trip":{"id":$V}}`, `{"user":{"id":7},"id":$V}`, `{"user":{"trips":[{"id":$V}]}}`, `{User:{Trip:{ID:$V}}}`, `#<User id: 7, trip: #<Trip id: $V>>`, `#<User name: "a"> id: $V`,
	`<user><trip><id>$V</id></trip></user>`, `<user id="7"/><id>$V</id>`, `<user>a</user><id>$V</id>`, "user:\n  trip:\n    id: $V", "user:\n  trips:\n  - id: $V", "user:\n  name: a\nid: $V", "user:\nid: $V",
	"[user]\nname = a\n[trip]\nid = $V", "[user] => Array\n(\n[trip] => Array\n(\n[id] => $V\n)\n)", `OrderedDict([('user', OrderedDict([('trip', OrderedDict([('id', $V)]))]))])`,
	`{"user_id": {"count": $V}}`, `{"user_id":7,"value":$V}`, `{"group_by":"user_id","value":$V}`, `[{"key":"user.id","value":7},{"key":"trip.id","value":$V}]`, `key=user_id key=trip_id value=$V`,
	`[('user_id', 7), ('trip_id', $V)]`, `["user_id", "trip_id", $V]`, `user_id: Some(7), trip: Some($V)`, `user_id: None, trip: Some($V)`, `[{"value":$V,"key":"trip.id"},{"value":7,"key":"user.id"}]`,
	`key=trip.id value=$V key=user.id value=7`, `WHERE user_id = 7 AND trip_id = $V`, `WHERE user_id IN (7) LIMIT $V`, `WHERE user_id IN (SELECT id FROM t LIMIT $V)`, `ORDER BY user_id LIMIT $V`, `SELECT user_id, $V FROM t`,
	`INSERT INTO t (trip_id, user_id) VALUES ($V, 7)`, `Key (user_id, trip_id)=(7, $V)`, "WHERE user_id = ? AND trip_id = ?]\n[parameters: (7, $V)]", "WHERE trip_id = $1 AND user_id = $2\nparameters: $1 = '$V', $2 = '7'",
	`WHERE user_id = ? AND trip_id IN ($V)`, `WHERE user_id = ? took $V ns`, `WHERE user_id = ? ($V rows)`, `WHERE user_id = ? [$V ns]`, `FROM users JOIN trips t WHERE t.id = $V`, `FROM users WHERE trip_id = $V`,
	"where fare=? and user_id=?\nbinding parameter (1:BIGINT) <- [$V]\nbinding parameter (2:BIGINT) <- [7]", `Duplicate entry '$V' for key 'trips.PRIMARY'`,
	"where user_id=?\nbinding parameter (1:BIGINT) <- [7]\nwhere fare=?\nbinding parameter (1:BIGINT) <- [$V]", `FROM "users" AS "u" WHERE "t"."id" = $V`,
	`/users/7?id=$V`, `role=user;id=$V`, `cpu.user.$V`, `<th>user_id</th><th>fare</th></tr><tr><td>7</td><td>$V</td>`, "user_id   fare\n7         $V",
	"user_id,trip_id\n7,$V\n", " user_id | trip_id\n---+---\n 7 | $V", "\x1b[36muser_id=\x1b[0m7 \x1b[36mbytes=\x1b[0m$V",
}
