package subject

import (
	"bytes"
	"slices"
)

// This file recognizes references to container images, such as ghcr.io/torvik/user:sha-3f9a71c.

var (
	// imageSchemes precede a reference that has the form of a URL.
	imageSchemes = wordSet{"docker", "pullable", "containerd", "oci"}
	// keyNamespaces are an element of the key of a cache or a broker, or precede it. keyCommands only precede it.
	keyNamespaces = wordSet{"cache", "redis", "key", "view", "fragment", "session", "lock", "channel", "topic", "queue", "stream", "feed", "room", "presence", "notification"}
	keyCommands   = wordSet{"get", "set", "setex", "del", "hget", "hset", "hgetall", "incr", "expire", "hit", "miss", "read", "write", "subscribe"}
)

// mayBeImageReference reports whether text, a colon and tag may be the reference to an image. Any ID is a valid tag, so that
// is true of each relative path of several elements, unless the tag is a UUID or an ObjectId or a word shows a key.
func mayBeImageReference(text, tag []byte) bool {
	const objectIDBytes = 24
	start := len(text)
	for start > 0 && (isKeyByte(text[start-1]) || text[start-1] == '/' || text[start-1] == ':') {
		start--
	}
	path := text[start:]
	if scheme, _, isURL := bytes.Cut(path, []byte(":/")); isURL {
		return imageSchemes.containsLastWord(scheme)
	}
	if bytes.IndexByte(path, '/') <= 0 || isUUID(tag) || len(tag) == objectIDBytes && len(bytes.Trim(tag, "0123456789abcdef")) == 0 {
		return false
	}
	before := bytes.TrimRight(text[:start], ` :="'`)
	return !keyCommands.contains(before[findKeyStart(before, len(before)):]) && !keyNamespaces.containsLastWord(before) &&
		!slices.ContainsFunc(bytes.Split(path, []byte("/")), func(element []byte) bool {
			return keyNamespaces.contains(bytes.TrimSuffix(element[bytes.LastIndexByte(element, ':')+1:], []byte("s")))
		})
}
