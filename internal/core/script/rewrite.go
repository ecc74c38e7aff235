package script

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/yuin/gopher-lua/ast"
)

// The bounds on a script's syntax, which keep the compiler quick. Its time grows with the square of the first two.
const (
	mostNesting   = 200
	mostConstants = 1000
	mostNodes     = 8000
	// operandsPerCall keeps a long table or concatenation within a function's registers.
	operandsPerCall = 24
)

// rewriter changes a syntax tree so that the interpreter does nothing unbounded, and nothing unlike Lua 5.1.
type rewriter struct {
	nesting   int
	nodes     int
	functions int // so far
	constants map[string]bool
}

func refuse(node ast.PositionHolder, reason string) {
	panic(refusal(fmt.Sprintf("%s:%d: %s", chunkName, node.Line(), reason)))
}

// placed gives a new node the line of another.
func placed[Node ast.PositionHolder](node Node, like ast.PositionHolder) Node {
	node.SetLine(like.Line())
	node.SetLastLine(like.Line())
	return node
}

func (w *rewriter) enter(node ast.PositionHolder) (leave func()) {
	w.nesting++
	if w.nesting > mostNesting {
		refuse(node, "chunk has too many syntax levels")
	}
	w.nodes++
	switch node.(type) {
	case *ast.ArithmeticOpExpr:
		w.nodes += w.nesting / 8 // the compiler tries again to fold it at each level above
	case *ast.FunctionExpr:
		w.nodes += 16 // for its buffers
	}
	if w.nodes > mostNodes {
		refuse(node, fmt.Sprintf("a script may have only about %d statements and expressions", mostNodes))
	}
	return func() { w.nesting-- }
}

func (w *rewriter) noteConstant(node ast.PositionHolder, text string) {
	if w.constants == nil {
		w.constants = map[string]bool{}
	}
	w.constants[text] = true
	if len(w.constants) > mostConstants {
		refuse(node, fmt.Sprintf("a script may have only %d different names, numbers and strings", mostConstants))
	}
}

func (w *rewriter) block(statements []ast.Stmt) (rewritten []ast.Stmt) {
	for _, statement := range statements {
		for _, plain := range withoutDefinitions(statement) {
			rewritten = append(rewritten, w.statement(plain))
		}
	}
	return rewritten
}

// withoutDefinitions spells "function f" and "local function f" as the assignments that they stand for.
func withoutDefinitions(statement ast.Stmt) []ast.Stmt {
	assignment := func(target, function ast.Expr) ast.Stmt {
		return placed(&ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{function}}, statement)
	}
	switch s := statement.(type) {
	case *ast.FuncDefStmt:
		target := s.Name.Func
		if target == nil {
			target = placed(&ast.AttrGetExpr{Object: s.Name.Receiver, Key: placed(&ast.StringExpr{Value: s.Name.Method}, s)}, s)
			s.Func.ParList.Names = slices.Insert(s.Func.ParList.Names, 0, "self")
		}
		return []ast.Stmt{assignment(target, s.Func)}
	case *ast.LocalAssignStmt:
		// Only this tells it from "local f = function", which the compiler would make recursive too.
		if isDefinition := s.LastLine() != 0; isDefinition {
			declaration := placed(&ast.LocalAssignStmt{Names: s.Names}, s)
			return []ast.Stmt{declaration, assignment(placed(&ast.IdentExpr{Value: s.Names[0]}, s), s.Exprs[0])}
		}
	}
	return []ast.Stmt{statement}
}

func (w *rewriter) statement(statement ast.Stmt) ast.Stmt {
	defer w.enter(statement)()
	switch s := statement.(type) {
	case *ast.AssignStmt:
		w.list(s.Lhs)
		w.list(s.Rhs)
		return throughTemporaries(s)
	case *ast.LocalAssignStmt:
		w.list(s.Exprs)
	case *ast.FuncCallStmt:
		s.Expr = w.expression(s.Expr)
	case *ast.DoBlockStmt:
		s.Stmts = w.block(s.Stmts)
	case *ast.WhileStmt:
		testInBody(s)
		s.Stmts = w.loopBody(s, s.Stmts)
	case *ast.RepeatStmt:
		s.Stmts = w.loopBody(s, s.Stmts)
		s.Condition = w.condition(s.Condition)
	case *ast.IfStmt:
		s.Condition = w.condition(s.Condition)
		s.Then = w.block(s.Then)
		s.Else = w.block(s.Else)
	case *ast.NumberForStmt:
		s.Init = w.loopBound(s.Init)
		s.Limit = w.loopBound(s.Limit)
		s.Step = w.loopBound(s.Step)
		s.Stmts = w.loopBody(s, s.Stmts)
	case *ast.GenericForStmt:
		w.list(s.Exprs)
		s.Exprs = asOneCall(s, s.Exprs)
		s.Stmts = w.loopBody(s, s.Stmts)
	case *ast.ReturnStmt:
		w.list(s.Exprs)
	case *ast.BreakStmt:
	default:
		refuse(statement, "Lua 5.1 has no goto or labels")
	}
	return statement
}

func (w *rewriter) loopBody(loop ast.Stmt, body []ast.Stmt) []ast.Stmt {
	before := w.functions
	body = w.block(body)
	if w.functions > before {
		w.nodes += 16 // the preface has a function too
	}
	return append(loopPreface(loop, w.functions > before), body...)
}

// condition is expression for one that only decides a jump.
func (w *rewriter) condition(expression ast.Expr) ast.Expr {
	logical, isLogical := expression.(*ast.LogicalOpExpr)
	if !isLogical {
		return w.expression(expression)
	}
	defer w.enter(logical)()
	logical.Lhs = w.condition(logical.Lhs)
	logical.Rhs = w.condition(logical.Rhs)
	return logical
}

func (w *rewriter) loopBound(bound ast.Expr) ast.Expr {
	bound = w.expression(bound)
	if _, isNumber := bound.(*ast.NumberExpr); isNumber || bound == nil {
		return bound
	}
	return callOperator(boundOperator, bound, single(bound))
}

func (w *rewriter) list(expressions []ast.Expr) {
	for index, expression := range expressions {
		expressions[index] = w.expression(expression)
	}
}

func (w *rewriter) expression(expression ast.Expr) ast.Expr {
	if expression == nil {
		return nil
	}
	defer w.enter(expression)()
	switch e := expression.(type) {
	case *ast.NumberExpr:
		number, valid := parseNumber(e.Value) // the compiler would read 010 as eight
		if !valid {
			refuse(e, "malformed number")
		}
		e.Value = strconv.FormatFloat(number, 'e', -1, 64)
		w.noteConstant(e, e.Value)
	case *ast.StringExpr:
		w.noteConstant(e, e.Value)
	case *ast.IdentExpr:
		w.noteConstant(e, e.Value)
	case *ast.AttrGetExpr:
		e.Object = w.expression(e.Object)
		e.Key = w.expression(e.Key)
	case *ast.TableExpr:
		return w.constructor(e)
	case *ast.FuncCallExpr:
		w.noteConstant(e, e.Method)
		e.Func = w.expression(e.Func)
		e.Receiver = w.expression(e.Receiver)
		w.list(e.Args)
	case *ast.LogicalOpExpr:
		return asValue(w.condition(e))
	case *ast.RelationalOpExpr:
		e.Lhs = w.expression(e.Lhs)
		e.Rhs = w.expression(e.Rhs)
		if mayBeLong(e.Lhs) && mayBeLong(e.Rhs) {
			e.Rhs = callOperator(weighOperator, e, single(e.Rhs))
		}
	case *ast.StringConcatOpExpr:
		return w.concatenation(e)
	case *ast.ArithmeticOpExpr:
		e.Lhs = w.expression(e.Lhs)
		e.Rhs = w.expression(e.Rhs)
		if e.Operator == "%" || e.Operator == "^" {
			return callOperator("("+e.Operator+")", e, e.Lhs, single(e.Rhs))
		}
	case *ast.UnaryMinusOpExpr:
		e.Expr = w.expression(e.Expr)
	case *ast.UnaryNotOpExpr:
		e.Expr = w.expression(e.Expr)
	case *ast.UnaryLenOpExpr:
		e.Expr = w.expression(e.Expr)
	case *ast.FunctionExpr:
		w.functions++
		e.Stmts = w.block(e.Stmts)
		return callOperator(closureOperator, e, e)
	}
	return expression
}

// mayBeLong reports whether an expression could be a string that takes more than a step to compare.
func mayBeLong(expression ast.Expr) bool {
	switch e := expression.(type) {
	case *ast.StringExpr:
		return len(e.Value) > scannedBytesPerStep
	case ast.ConstExpr, *ast.ArithmeticOpExpr, *ast.UnaryLenOpExpr, *ast.UnaryMinusOpExpr:
		return false
	}
	return true
}

// single keeps an expression to one value, wherever it is moved.
func single(expression ast.Expr) ast.Expr {
	switch e := expression.(type) {
	case *ast.FuncCallExpr:
		e.AdjustRet = true
	case *ast.Comma3Expr:
		e.AdjustRet = true
	}
	return expression
}

func callOperator(name string, at ast.PositionHolder, operands ...ast.Expr) *ast.FuncCallExpr {
	return placed(&ast.FuncCallExpr{Func: placed(&ast.IdentExpr{Value: name}, at), Args: operands, AdjustRet: true}, at)
}

// concatenation joins a chain in few calls, so that its pieces are not copied over and over.
func (w *rewriter) concatenation(chain *ast.StringConcatOpExpr) ast.Expr {
	operands := []ast.Expr{chain.Lhs, chain.Rhs}
	for {
		last := len(operands) - 1
		rest, continues := operands[last].(*ast.StringConcatOpExpr)
		if !continues {
			break
		}
		operands = append(operands[:last], rest.Lhs, rest.Rhs)
	}
	w.list(operands)
	joined := operands[0]
	for batch := range slices.Chunk(operands[1:], operandsPerCall) {
		single(batch[len(batch)-1])
		joined = callOperator(joinOperator, chain, append([]ast.Expr{joined}, batch...)...)
	}
	return joined
}

// constructor makes a table by calls of construct, each of which adds some fields to the result of the one before.
func (w *rewriter) constructor(e *ast.TableExpr) ast.Expr {
	built := ast.Expr(placed(&ast.NilExpr{}, e))
	listed := 0
	for fields := e.Fields; ; {
		batch := fields[:min(len(fields), operandsPerCall)]
		fields = fields[len(batch):]
		layout := placed(&ast.StringExpr{}, e)
		operands := []ast.Expr{built, placed(&ast.NumberExpr{Value: strconv.Itoa(listed)}, e), layout}
		for index, field := range batch {
			if field.Key == nil {
				layout.Value += string(listedField)
				listed++
			} else {
				layout.Value += string(keyedField)
				operands = append(operands, w.expression(field.Key))
			}
			value := w.expression(field.Value)
			if isLast := len(fields) == 0 && index == len(batch)-1; !isLast || field.Key != nil {
				single(value)
			}
			operands = append(operands, value)
		}
		built = callOperator(constructOperator, e, operands...)
		if len(fields) == 0 {
			return built
		}
	}
}
