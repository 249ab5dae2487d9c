#!/bin/bash
# box.sh prepare | run: restarts of one loaded node under several JVM options, side by side.
export JAVA_HOME=/usr/lib/jvm/temurin-25-jdk-amd64; N=$(cd $(dirname $0)/..; pwd); R=$(dirname $N); C="$N/trials/cold.py --items 1500000 --flags=--shards=1 --verify 500 --tool $N"
if [ $1 = prepare ]; then
  FRESHET_REHEARSE=0 $C --build $R/start --dir $R/d0 --nodes 0-15 --load 16-31 --seconds 10 --queries 100 || exit 1
  for i in 1 2 3 4 5 6 7; do cp -r $R/d0 $R/d$i & done; wait; sync; exit
fi
if [ $PWD = $N ]; then V=("new" "depth9 --jvm=-XX:MaxInlineLevel=9" "c1early --jvm=-XX:Tier3InvocationThreshold=60,-XX:Tier3MinInvocationThreshold=30,-XX:Tier0InvokeNotifyFreqLog=5" "notier2 --jvm=-XX:Tier3DelayOn=100000" "tier2 --jvm=-XX:Tier3DelayOn=1,-XX:Tier3DelayOff=0" "late --jvm=-Dlate=true" "c2early --jvm=-XX:Tier4InvocationThreshold=1000,-XX:Tier4MinInvocationThreshold=200,-XX:Tier4CompileThreshold=4000" "nice --renice=C2=-7")
else V=("old --build=$R/start" "small --jvm=-XX:InlineSmallCode=500,-XX:FreqInlineSize=100" "notraps --jvm=-XX:PerMethodTrapLimit=0,-XX:PerBytecodeTrapLimit=0" "nopred --jvm=-XX:-UseProfiledLoopPredicate,-XX:TypeProfileLevel=0" "c1small --jvm=-XX:C1MaxInlineSize=8" "c1only --jvm=-XX:TieredStopAtLevel=1,-XX:ReservedCodeCacheSize=200m" "r22 --flags=--rehearse=22" "nostretch --jvm=-Dstretch=1"); fi
for i in 0 1 2 3 4 5 6 7; do read -r name arg <<<"${V[$i]}"
  ( echo $name $(timeout 85 unshare -n bash -c 'ip link set lo up; exec "$@"' - $C --build $N --dir $R/d$i --mode restart --nodes $((4*i))-$((4*i+1)) --load $((4*i+2))-$((4*i+3)) --queries 2500 --seconds 20 --brief 1 ${arg:+"${arg//,/ }"} 2>&1 | tail -1 | cut -c6-200) ) &
done | sort; wait
