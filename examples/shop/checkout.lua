-- Places an order whole, or changes nothing and says why not. ARGV[1] is the order.
-- KEYS are the buyer's orders, the lines that she has bought, the unfinished orders, and each item's stock.
local order = cjson.decode(ARGV[1])
local lines = {}

-- A script that fails keeps what it has written, so every check comes first.
if redis.call('HLEN', KEYS[3]) >= 1000 then return 'We are very busy. Please try again.' end
for index, item in ipairs(order.Items) do
  for _, line in ipairs(item.Lines) do
    if redis.call('SISMEMBER', KEYS[2], line) == 1 then return 'Your order is under way, and will show here.' end
    table.insert(lines, line)
  end
  if tonumber(redis.call('GET', KEYS[3 + index]) or 0) < #item.Lines then return 'Not enough in stock: ' .. item.Product end
end

redis.call('SADD', KEYS[2], unpack(lines))
for index, item in ipairs(order.Items) do
  redis.call('DECRBY', KEYS[3 + index], #item.Lines)
end
redis.call('HSET', KEYS[1], order.ID, ARGV[1])
redis.call('HSET', KEYS[3], order.ID, ARGV[1])
return false
