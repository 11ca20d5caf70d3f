package erasurefile

import (
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/records/subject"
)

var (
	// riderTitle splits a folded column name into a word for the rider and the kind of identifier, without a final "s".
	riderTitle = regexp.MustCompile(`^(?:(rider|passenger|customer|user)(?:['’]?s)??)?([^'’]*?)s?:?$`)
	// personIDKinds and emailKind have the kinds that mean personKey and an email address.
	personIDKinds = strings.Fields("id identifier uid uuid number no nr #")
	emailKind     = regexp.MustCompile(`^e?mail(address?e?)?$`)
)

// matchKeyTitle reports whether name is a title for the values of key, as "Rider ID" is for user.id, unlike "Driver ID".
// isExplicit is set if name has both a word for the rider and the kind of identifier.
func (r *fileReader) matchKeyTitle(name, key string) (isTitle, isExplicit bool) {
	match := riderTitle.FindStringSubmatch(foldName(name))
	if match == nil {
		return false, false
	}
	owner, kind := match[1], match[2]
	switch words := subject.SplitKeyWords(key); {
	case r.isSameKey(key, personKey):
		isTitle = slices.Contains(personIDKinds, kind) && (owner != "" || strings.Contains(kind, "id")) || owner != "" && kind == ""
	case words[len(words)-1] == "email":
		isTitle = emailKind.MatchString(kind)
	}
	isTitle = isTitle || r.isSameKey(r.meanings[kind], key) || owner != "" && r.isSameKey(r.meanings["user"+kind], key)
	return isTitle, isTitle && owner != "" && kind != ""
}

func (r *fileReader) isSameKey(first, second string) bool {
	resolvedFirst, isKnown := r.matcher.ResolveKey(first)
	resolvedSecond, _ := r.matcher.ResolveKey(second)
	return isKnown && resolvedFirst == resolvedSecond
}

// mapDefaultKeyTitle makes one of the first rows of text a header if exactly one of its columns has a title for DefaultKey.
func (r *fileReader) mapDefaultKeyTitle(text string) {
	for rowIndex, fields := range iterateFirstRows(text) {
		// "ID" can be a row number beside another identifier, or that of a driver below a title. With Literal it can be a value.
		mayBeImplicit := rowIndex == 0 && !r.Literal && !r.isHeader(fields)
		var titles []string
		for _, field := range fields {
			isTitle, isExplicit := r.matchKeyTitle(field, r.DefaultKey)
			if r.isSameKey(r.findMeaning(field), r.DefaultKey) || isExplicit || isTitle && mayBeImplicit {
				titles = append(titles, strings.TrimSpace(field))
			}
		}
		if len(titles) == 1 && r.findMeaning(titles[0]) == "" {
			r.meanings[foldName(titles[0])] = r.DefaultKey
			r.notes = append(r.notes, fmt.Sprintf("read the column %q as %s", titles[0], r.DefaultKey))
		}
		if len(titles) > 0 {
			return
		}
	}
}

// iterateFirstRows yields, for each of csvDelimiters, the index and the fields of each row of text that can be its header. It skips blank rows.
func iterateFirstRows(text string) iter.Seq2[int, []string] {
	return func(yield func(int, []string) bool) {
		for _, delimiter := range csvDelimiters {
			input := newCSVReader(text, delimiter)
			for rowIndex := 0; rowIndex <= maxTitleRowCount; {
				fields, err := input.Read()
				if err != nil {
					break
				} else if isBlank(fields) {
					continue
				} else if !yield(rowIndex, fields) {
					return
				}
				rowIndex++
			}
		}
	}
}

// newMissingHeaderError is the error for a text that has no header, if DefaultKey is empty.
func (r *fileReader) newMissingHeaderError(text string) error {
	for _, fields := range iterateFirstRows(text) {
		for _, field := range fields {
			if isTitle, _ := r.matchKeyTitle(field, personKey); isTitle {
				return fmt.Errorf("found no header row with a subject key: if the column %q holds values of %s, pass --key %[2]s", strings.TrimSpace(field), personKey)
			}
		}
	}
	return fmt.Errorf(`found no header row: expected columns named "key" and "value", or named after subject keys (%s); `+
		`--column NAME=KEY maps another name, and --key KEY reads a list without a header. A JSON Lines file must start with an object`, strings.Join(r.spellings, ", "))
}
