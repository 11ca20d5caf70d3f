package subject

import (
	"bytes"
	"slices"
	"strings"
)

// This file classifies the id of a table such as promotion_users, which may be a table of people or a join table.

// enterTable prepares r for the id of the table whose name has the first word of r.source at start. It returns false for
// a join table: one with a foreign key for both words of its name, among columns or qualified in the text around it.
func (r *reader) enterTable(start int, columns []byte) bool {
	text, words := r.text, r.source.words
	if getByte(text, start-1) != '_' || len(words) != 2 || words[1] != "id" || !hasFoldedPrefixAt(text, start+len(words[0]), "s") {
		return true
	}
	name := text[findKeyStart(text, start):start]
	name = name[bytes.LastIndexByte(name, '.')+1:]
	_, qualifier := cutLastWord(name)
	if len(qualifier) == 0 {
		return true
	}
	noun := strings.ToLower(string(qualifier))
	r.rank = max(r.rank, rankMention)
	table := strings.ToLower(string(name)) + words[0] + "s."
	if columns != nil {
		table = ""
	} else {
		columns = text[max(start-maxClauseBytes, 0):min(start+maxClauseBytes, len(text))]
	}
	columnNames := strings.FieldsFunc(identifierQuoteRemover.Replace(strings.ToLower(string(columns))), func(character rune) bool {
		return isPunctuation(character) && character != '_' && character != '.'
	})
	hasForeignKey := func(word string) bool {
		column := table + word + "_id"
		return slices.ContainsFunc(columnNames, func(name string) bool {
			schema, isFound := strings.CutSuffix(name, column)
			return isFound && (schema == "" || strings.HasSuffix(schema, "."))
		})
	}
	return !hasForeignKey(words[0]) || !hasForeignKey(strings.TrimSuffix(noun, "s"))
}

var identifierQuoteRemover = strings.NewReplacer(`"`, "", "`", "", "[", "", "]", "", `\`, "")

// enterQualifiedColumn is enterTable for the key in [start, end), if that is a column of SQL such as "promotion_users"."id".
func (r *reader) enterQualifiedColumn(start, end int) bool {
	if getByte(r.text, start-1) != '_' || bytes.IndexByte(r.text[start:end], '.') < 0 {
		return true
	}
	keyword := findKeywordBefore(r.text, start)
	return !conditionKeywords.contains(keyword) && !bytes.EqualFold(keyword, []byte("on")) || r.enterTable(start, nil)
}

// enterInsert is enterTable for the name that includes start, if the group at opening is the column list of an INSERT.
func (r *reader) enterInsert(start, opening int) bool {
	if r.text[opening] != '(' || !bytes.EqualFold(findKeywordBefore(r.text, start), []byte("into")) {
		return true
	}
	columns, _, _ := bytes.Cut(r.text[opening:min(opening+maxClauseBytes, len(r.text))], []byte(")"))
	return r.enterTable(start, columns)
}
