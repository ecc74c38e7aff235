package script

import (
	"slices"
	"strconv"

	"github.com/yuin/gopher-lua/ast"
)

// gopher-lua 1.1.2 compiles some valid programs wrongly. Each function here keeps one such shape from the compiler.
// TestLuaMatchesARealServer, in test/interop, compares random programs with Redis to find them.

// throughTemporaries makes an assignment evaluate everything before it assigns anything. The compiler would write
// straight into a local variable, which a later expression of the same statement may still read.
func throughTemporaries(s *ast.AssignStmt) ast.Stmt {
	var names []string
	var values []ast.Expr
	temporary := func() ast.Expr {
		names = append(names, "("+strconv.Itoa(len(names))+")")
		return placed(&ast.IdentExpr{Value: names[len(names)-1]}, s)
	}
	for _, target := range s.Lhs {
		if element, isElement := target.(*ast.AttrGetExpr); isElement {
			values = append(values, element.Object, element.Key)
			element.Object = temporary()
			element.Key = temporary()
		}
	}
	var assignments []ast.Stmt
	for _, target := range s.Lhs {
		assignments = append(assignments, placed(&ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{temporary()}}, s))
	}
	slices.Reverse(assignments) // as in Lua, the first of two assignments to one place wins
	declaration := placed(&ast.LocalAssignStmt{Names: names, Exprs: append(values, s.Rhs...)}, s)
	return placed(&ast.DoBlockStmt{Stmts: append([]ast.Stmt{declaration}, assignments...)}, s)
}

// loopPreface returns the statements with which a loop's body must begin.
//
// A jump back to another jump goes astray, and a local that is set to nil is merged with one before the loop. So a body
// begins with some other instruction. And "break" closes upvalues only if the outermost block of the body has had one captured.
func loopPreface(loop ast.Stmt, hasClosures bool) []ast.Stmt {
	const first, second = "(first)", "(second)"
	declare := func(name string, value ast.Expr) ast.Stmt {
		return placed(&ast.LocalAssignStmt{Names: []string{name}, Exprs: []ast.Expr{placed(value, loop)}}, loop)
	}
	preface := []ast.Stmt{declare(first, &ast.TrueExpr{})}
	if !hasClosures {
		return preface
	}
	use := placed(&ast.ReturnStmt{Exprs: []ast.Expr{placed(&ast.IdentExpr{Value: first}, loop)}}, loop)
	closure := placed(&ast.FunctionExpr{ParList: &ast.ParList{}, Stmts: []ast.Stmt{use}}, loop)
	return append(preface, declare(second, callOperator(closureOperator, loop, closure)))
}

// testInBody moves a loop's condition behind its preface, since a condition too may begin with a jump.
func testInBody(s *ast.WhileStmt) {
	test := placed(&ast.IfStmt{Condition: s.Condition, Else: []ast.Stmt{placed(&ast.BreakStmt{}, s)}}, s)
	s.Stmts = append([]ast.Stmt{test}, s.Stmts...)
	s.Condition = placed(&ast.TrueExpr{}, s)
}

// asOneCall gives a generic loop all three of its values. From a shorter list, the rest would be whatever was in their registers.
func asOneCall(loop ast.Stmt, values []ast.Expr) []ast.Expr {
	call := callOperator(sameOperator, loop, values...)
	call.AdjustRet = false
	return []ast.Expr{call}
}

// asValue ends an "and" or an "or" with a call. The compiler would merge its last instruction with the next, although a jump may pass it.
func asValue(logical ast.Expr) ast.Expr { return callOperator(sameOperator, logical, logical) }
