package loki

import (
	"slices"
	"strings"
	"text/template/parse"

	"github.com/torvik/tombline/internal/roles/query/expression"
)

// unsupportedTemplateFunctions are those that an error may name.
const unsupportedTemplateFunctions = "__timestamp__ add addf alignLeft alignRight and b64dec b64enc bytes ceil contains count date default div divf duration " +
	"duration_seconds eq float64 floor fromJson ge gt hasPrefix hasSuffix indent index int le len lower lt max maxf min minf mod mul mulf ne nindent not now or " +
	"print printf regexReplaceAll regexReplaceAllLiteral repeat replace Replace round sub subf substr title toDate toDateInZone ToLower ToUpper trim Trim trimAll " +
	"TrimLeft trimPrefix TrimPrefix TrimRight TrimSpace trimSuffix TrimSuffix trunc unixEpoch unixEpochMillis unixEpochNanos unixToTime upper urldecode urlencode"

const supportedTemplates = `a template has text, {{.LABEL}}, {{__line__}} and {{contains "TEXT" __line__}}`

// parseTemplate returns the terms of the string at the current token.
func (p *parser) parseTemplate() (terms []term) {
	tree := parse.New("template")
	tree.Mode = parse.SkipFuncCheck
	if p.current.kind != tokenString || len(p.current.text) > expression.MaxValueBytes {
		p.fail("expected a template of at most 4096 bytes")
	} else if _, err := tree.Parse(p.current.text, "", "", map[string]*parse.Tree{}); err != nil {
		p.fail("invalid template") // The text of err quotes the template.
	} else {
		for _, node := range tree.Root.Nodes {
			terms = append(terms, p.convertTemplateNode(node))
		}
	}
	p.advance()
	return terms
}

func (p *parser) convertTemplateNode(node parse.Node) term {
	if text, isText := node.(*parse.TextNode); isText {
		return term{function: expression.FunctionConstant, text: string(text.Text)}
	}
	action, isAction := node.(*parse.ActionNode)
	if !isAction || len(action.Pipe.Decl) > 0 {
		p.fail("if, range, with and variables are not supported: " + supportedTemplates)
		return term{}
	}
	if arguments := action.Pipe.Cmds[0].Args; len(action.Pipe.Cmds) == 1 {
		if field, isField := arguments[0].(*parse.FieldNode); isField && len(arguments) == 1 && len(field.Ident) == 1 {
			p.checkLabel(field.Ident[0])
			return term{label: field.Ident[0]}
		} else if len(arguments) == 1 && arguments[0].String() == "__line__" {
			return p.compileTerm(expression.FunctionLine, "")
		}
		if len(arguments) == 3 && arguments[0].String() == "contains" && arguments[2].String() == "__line__" {
			if text, isString := arguments[1].(*parse.StringNode); isString {
				return p.compileTerm(expression.FunctionContains, text.Text)
			}
		}
	}
	for _, command := range action.Pipe.Cmds {
		if name := command.Args[0].String(); slices.Contains(strings.Fields(unsupportedTemplateFunctions), name) {
			p.fail("the template function " + name + " is not supported: " + supportedTemplates)
		}
	}
	p.fail("the action is not supported: " + supportedTemplates)
	return term{}
}
